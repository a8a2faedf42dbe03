"""The seeded expansion of a workload's fleet into boxes. Every process computes the same one."""

import random
from collections.abc import Collection, Iterator, Sequence
from typing import get_args

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lomara.protocol.box import (
    ELASTIC_FEATURE,
    EXTENSION_FEATURE,
    INLINE_FEATURE,
    QUANTIZED_FEATURE,
    QUEUED_GRANTS_FEATURE,
    Capacity,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_node_name
from lomara.security.identity import SIMULATED_BOX_PREFIX
from lomara.simulation.workload import ModelFamily, Workload, WorkloadEvent
from lomara.verification.history import BoxUp

MEDIAN_SAMPLE_COUNT = 20
FEATURES = (
    QUANTIZED_FEATURE,
    QUEUED_GRANTS_FEATURE,
    EXTENSION_FEATURE,
    ELASTIC_FEATURE,
    INLINE_FEATURE,
)
TRAINERS: tuple[str, ...] = get_args(ModelFamily)

EVALUATION_TIME_FRACTION = 0.1  # Of the training time: one forward pass over fewer samples.


def get_site_name(site_index: int) -> str:
    return f"site-{site_index}"


def get_gateway_name(site: str) -> str:
    return f"{site}-gateway"


def get_gateway_node(site: str) -> str:
    """Return the name of the site's gateway among the nodes of a history."""
    return get_gateway_node_name(site, get_gateway_name(site))


class SimulatedBox(Struct, frozen=True, gc=False):
    index: int
    name: str
    site: str
    capacity: Capacity
    speed: float  # Training takes train_seconds / speed. Hidden from the coordinator.
    sample_count: int
    # Disjoint, sorted (start, end) intervals in which the box is away: its dropouts and the
    # disconnect events. None starts after duration_seconds; an end may be infinite.
    outages: tuple[tuple[float, float], ...]
    throttles: tuple[tuple[float, float, float], ...]  # (start, end, factor); may overlap.

    def get_uplink_factor(self, time: float) -> float:
        """Return the real uplink over the declared uplink at `time`."""
        product = 1.0
        for start, end, factor in self.throttles:
            if start <= time < end:
                product *= factor
        return product

    def create_up_event(self, time: float) -> BoxUp:
        capacity = self.capacity
        return BoxUp(
            time,
            self.name,
            self.site,
            capacity.slot_count,
            capacity.compute_units,
            capacity.uplink_mbps,
            capacity.downlink_mbps,
            capacity.datasets,
            capacity.max_suspended_leases,
            capacity.borrows_uplink,
            memory_mb=capacity.memory_mb,
            gpus=capacity.gpus,
        )


class Population:
    """The fleet as one array per attribute. Box `i` is named `sim-i`."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        fleet = workload.fleet
        self.box_count = count = fleet.box_count
        generator = np.random.default_rng([workload.seed, 0])
        class_indexes = generator.permutation(
            np.repeat(np.arange(len(fleet.classes)), [c.box_count for c in fleet.classes])
        )
        self.slot_counts = np.array([c.slot_count for c in fleet.classes])[class_indexes]
        self.compute_units = np.array([c.compute_units for c in fleet.classes])[class_indexes]
        self.memory_mb = np.array([c.memory_mb for c in fleet.classes])[class_indexes]
        self.gpu_counts = np.array([c.gpus for c in fleet.classes])[class_indexes]
        self.max_suspended_counts = np.array(
            [
                c.slot_count if c.max_suspended_leases is None else c.max_suspended_leases
                for c in fleet.classes
            ]
        )[class_indexes]
        uplink_ranges = np.array([c.uplink_mbps for c in fleet.classes])[class_indexes]
        downlink_ranges = np.array([c.downlink_mbps for c in fleet.classes])[class_indexes]
        self.uplink_mbps = generator.uniform(uplink_ranges[:, 0], uplink_ranges[:, 1])
        self.downlink_mbps = generator.uniform(downlink_ranges[:, 0], downlink_ranges[:, 1])
        self.speeds = generator.lognormal(0, fleet.speed_sigma, count)
        sample_counts = MEDIAN_SAMPLE_COUNT * generator.lognormal(
            0, fleet.sample_count_sigma, count
        )
        self.sample_counts = np.clip(np.rint(sample_counts), 1, 1e6).astype(np.int64)
        site_sizes = np.cumsum(np.arange(1.0, fleet.site_count + 1) ** -fleet.site_size_skew)
        quantiles = (generator.permutation(count) + 0.5) / count
        self.site_indexes = np.searchsorted(site_sizes / site_sizes[-1], quantiles)
        self.dataset_masks = {
            dataset.name: _select_subset(
                generator,
                self._select_sites(generator, dataset.site_fraction),
                dataset.box_fraction,
            )
            for dataset in workload.datasets
        }
        self._box_events = [
            (event, self._select_targets(np.random.default_rng([workload.seed, 1, index]), event))
            for index, event in enumerate(workload.events)
            if event.action in ("disconnect", "throttle")
        ]

    @property
    def sites(self) -> dict[str, int]:
        """The box count of each site that has boxes, by name. The largest is first."""
        counts = np.bincount(self.site_indexes).tolist()
        indexes = sorted(range(len(counts)), key=lambda index: -counts[index])
        return {get_site_name(index): counts[index] for index in indexes if counts[index]}

    def list_gateway_faults(self) -> list[tuple[WorkloadEvent, list[str]]]:
        """Return each fault of gateways that starts within the run, with the names of its sites."""
        workload, sites, faults = self.workload, np.array(list(self.sites)), []
        for index, event in enumerate(workload.events):
            if event.is_gateway_fault and event.at_seconds < workload.duration_seconds:
                selected = sites[:1]
                if event.fraction is not None:
                    generator = np.random.default_rng([workload.seed, 1, index])
                    mask = np.ones(len(sites), np.bool_)
                    selected = sites[_select_subset(generator, mask, event.fraction)]
                faults.append((event, selected.tolist()))
        return faults

    def create_boxes(
        self, shard_index: int = 0, shard_count: int = 1, sites: Collection[str] = ()
    ) -> Iterator[SimulatedBox]:
        """Yield every shard_count-th box from shard_index on, among those of `sites` or of all."""
        indexes: Sequence[int] = range(self.box_count)
        if sites:
            if unknown := sorted(set(sites) - self.sites.keys()):
                raise LomaraError(
                    "invalid",
                    f"the workload has no box at {', '.join(unknown)}; its sites are "
                    f"{get_site_name(0)} to {get_site_name(self.site_indexes.max())}",
                )
            site_indexes = self.site_indexes.tolist()
            indexes = [index for index in indexes if get_site_name(site_indexes[index]) in sites]
        return map(self.create_box, indexes[shard_index::shard_count])

    def create_box(self, index: int) -> SimulatedBox:
        events = [event for event, mask in self._box_events if mask[index]]
        disconnects = [(e.at_seconds, e.end_seconds) for e in events if e.action == "disconnect"]
        return SimulatedBox(
            index=index,
            name=f"{SIMULATED_BOX_PREFIX}{index}",
            site=get_site_name(self.site_indexes[index]),
            capacity=Capacity(
                slot_count=int(self.slot_counts[index]),
                compute_units=float(self.compute_units[index]),
                memory_mb=int(self.memory_mb[index]),
                gpus=int(self.gpu_counts[index]),
                uplink_mbps=float(self.uplink_mbps[index]),
                downlink_mbps=float(self.downlink_mbps[index]),
                datasets=tuple(name for name, mask in self.dataset_masks.items() if mask[index]),
                trainers=TRAINERS,
                features=FEATURES,
                max_suspended_leases=int(self.max_suspended_counts[index]),
                borrows_uplink=self.workload.fleet.borrow_uplink,
            ),
            speed=float(self.speeds[index]),
            sample_count=int(self.sample_counts[index]),
            outages=self._coalesce_outages([*self._draw_dropouts(index), *disconnects]),
            throttles=tuple((e.at_seconds, e.end_seconds, e.factor) for e in events if e.factor),
        )

    def _draw_dropouts(self, index: int) -> Iterator[tuple[float, float]]:
        fleet = self.workload.fleet
        if fleet.dropout_probability == 0:
            return
        generator = random.Random(self.workload.seed << 32 | index)
        end = 0.0
        while (
            start := end + generator.expovariate(fleet.dropout_rate)
        ) < self.workload.duration_seconds:
            end = start + generator.uniform(*fleet.offline_seconds)
            yield start, end

    def _coalesce_outages(
        self, outages: list[tuple[float, float]]
    ) -> tuple[tuple[float, float], ...]:
        coalesced: list[tuple[float, float]] = []
        for start, end in sorted(outages):
            if coalesced and start <= coalesced[-1][1]:
                coalesced[-1] = (coalesced[-1][0], max(coalesced[-1][1], end))
            elif start < self.workload.duration_seconds:
                coalesced.append((start, end))
        return tuple(coalesced)

    def _select_sites(self, generator: np.random.Generator, fraction: float) -> NDArray[np.bool_]:
        """Return a mask of the boxes at a random fraction of the sites that have boxes."""
        occupied_sites = np.bincount(self.site_indexes) > 0
        return _select_subset(generator, occupied_sites, fraction)[self.site_indexes]

    def _select_targets(
        self, generator: np.random.Generator, event: WorkloadEvent
    ) -> NDArray[np.bool_]:
        assert event.fraction is not None
        if event.target == "sites":
            return self._select_sites(generator, event.fraction)
        return _select_subset(generator, np.ones(self.box_count, np.bool_), event.fraction)


def _select_subset(
    generator: np.random.Generator, mask: NDArray[np.bool_], fraction: float
) -> NDArray[np.bool_]:
    """Keep a random fraction of the true entries; at least one if fraction is positive."""
    candidates = generator.permutation(np.flatnonzero(mask))
    subset = np.zeros_like(mask)
    subset[candidates[: max(round(fraction * len(candidates)), int(fraction > 0))]] = True
    return subset
