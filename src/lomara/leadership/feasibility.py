"""Why a fleet cannot run a task, with the required and the available amounts."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lomara.core.jobs.composition import combine_specs
from lomara.leadership.availability import OFFLINE, count_unavailable_boxes, describe_causes
from lomara.protocol.eligibility import get_bundle_key, has_code
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling.cluster_fleet import ClusterFleet, take_snapshot
from lomara.scheduling.requirements import MEGABITS_PER_BYTE, FleetSnapshot, Requirements
from lomara.scheduling.scheduler import Scheduler

# A snapshot of a large fleet costs as much as 100 leases, so submissions share one until this
# fraction of the boxes has changed.
SNAPSHOT_TOLERANCE = 0.01


class Infeasibility(NamedTuple):
    setting: str  # The key of the task file that is at fault. Empty if none is.
    description: str


def check_feasibility(
    scheduler: Scheduler,
    spec: TaskSpec,
    download_bytes: int,
    upload_bytes: int,
    cluster: ClusterFleet | None = None,
) -> list[str]:
    """Return why no known box, online or not, can run the task or reach its minimum."""
    job = Requirements(spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes)
    infeasibility = _find_lasting_infeasibility(scheduler, job, cluster)
    return [infeasibility.description] if infeasibility else []


def find_merged_infeasibility(
    scheduler: Scheduler,
    specs: Sequence[TaskSpec],
    download_bytes: int,
    upload_bytes: int,
    cluster: ClusterFleet | None = None,
) -> Infeasibility | None:
    """Like check_feasibility, for the job that merges specs[0] with the other specs."""
    if len(specs) == 1:
        return None
    tenants, names = tuple(x.tenant for x in specs), tuple(x.name for x in specs)
    job = Requirements(combine_specs(specs), tenants, names, download_bytes, upload_bytes)
    if (infeasibility := _find_lasting_infeasibility(scheduler, job, cluster)) is None:
        return None
    subject = f"merged with {', '.join(names[1:])}, it has the strictest keys of them all"
    return Infeasibility(infeasibility.setting, f"{subject}: {infeasibility.description}")


def _find_lasting_infeasibility(
    scheduler: Scheduler, job: Requirements, cluster: ClusterFleet | None
) -> Infeasibility | None:
    fleet = scheduler.fleet
    recent = take_snapshot(fleet, cluster, include_offline=True, tolerance=SNAPSHOT_TOLERANCE)
    if _find_unmet_requirement(job, recent) is None:
        return None
    # A single new box can make the job feasible, so only a current snapshot may say otherwise.
    current = take_snapshot(fleet, cluster, include_offline=True, tolerance=0.0)
    scope = "" if cluster is None else f"in cell {scheduler.state.cell}, "
    return find_infeasibility(scheduler, job, current, includes_offline=True, census_scope=scope)


def find_infeasibility(
    scheduler: Scheduler,
    job: Requirements,
    fleet: FleetSnapshot,
    *,
    includes_offline: bool = False,
    census_scope: str = "",
) -> Infeasibility | None:
    """Return why no box of `fleet` can run the job, or too few for a round to publish.

    census_scope precedes the counts of unavailable boxes, which cover only the scheduler's cell.
    """
    if _find_unmet_requirement(job, fleet) is None:
        return None
    counts = count_unavailable_boxes(scheduler, job)
    if includes_offline:
        del counts[OFFLINE]
    infeasibility = _find_unmet_requirement(job, fleet, has_unavailable_boxes=bool(counts))
    assert infeasibility is not None
    if not counts:
        return infeasibility
    setting = infeasibility.setting
    eligible_count = fleet.count_boxes(job.compute_lease_rates(fleet)[0] > 0)
    would_suffice = eligible_count + counts.total() >= job.spec.min_updates
    if not setting or (setting == "min_updates" and would_suffice):
        setting = counts.most_common(1)[0][0].setting
    causes = describe_causes(counts, job.spec.dataset)
    return Infeasibility(setting, f"{infeasibility.description}; {census_scope}{causes}")


def _find_unmet_requirement(
    job: Requirements, fleet: FleetSnapshot, *, has_unavailable_boxes: bool = False
) -> Infeasibility | None:
    """has_unavailable_boxes: some boxes declare the job's dataset, but cannot offer it now."""
    spec = job.spec
    box_count = fleet.count_boxes()
    if box_count == 0:
        return Infeasibility(
            "", f"no box is connected; a round needs min_updates={spec.min_updates} boxes"
        )
    offering = job.find_offering_boxes(fleet)
    if not offering.any():
        return _explain_missing_offer(job, fleet, has_unavailable_boxes=has_unavailable_boxes)
    large_enough = offering & job.find_large_enough_boxes(fleet)
    if not large_enough.any():
        uplink = f" and uplink_mbps={spec.uplink_mbps:g}" if spec.uplink_mbps else ""
        max_compute_units = fleet.compute_units[offering].max()
        return Infeasibility(
            "compute_units" if max_compute_units < spec.compute_units else "uplink_mbps",
            f"a lease needs compute_units={spec.compute_units:g}{uplink}, but the boxes with "
            f"dataset {spec.dataset!r} declare at most {max_compute_units:g} "
            f"compute units and {fleet.uplinks[offering].max():g} Mbps",
        )
    durations = np.where(large_enough, job.compute_durations(fleet, spec.min_work_fraction), np.inf)
    eligible_count = fleet.count_boxes(durations <= job.time_limit)
    if eligible_count == 0:
        return Infeasibility(
            _find_slow_setting(job, durations.min()),
            f"the fastest box needs {durations.min():.0f} s to download, train and upload, but "
            f"(max_staleness + 1) * round_seconds is {job.time_limit:g} s",
        )
    if eligible_count < spec.min_updates and spec.max_versions != 0:
        return Infeasibility(
            "min_updates",
            f"a round needs min_updates={spec.min_updates} boxes, but only {eligible_count} can "
            f"run the task: {fleet.count_boxes(offering)} of {box_count} offer it, "
            f"{fleet.count_boxes(large_enough)} fit its slice, and {eligible_count} can finish "
            f"within {job.time_limit:g} s",
        )
    timely_count = fleet.count_boxes(large_enough & (durations <= (spec.abort_seconds or np.inf)))
    if timely_count < spec.min_updates and spec.max_versions != 0:
        return Infeasibility(
            "abort_seconds",
            f"a round needs min_updates={spec.min_updates} boxes, but only {timely_count} can "
            f"finish within abort_seconds={spec.abort_seconds:g}; the fastest needs "
            f"{durations.min():.0f} s",
        )
    return None


def _find_slow_setting(job: Requirements, lease_seconds: float) -> str:
    """Return the key behind most of lease_seconds, or round_seconds if the boxes' links are."""
    spec = job.spec
    seconds = {"train_seconds": spec.train_seconds * spec.min_work_fraction}
    if spec.uplink_mbps:
        seconds["uplink_mbps"] = job.upload_bytes * MEGABITS_PER_BYTE / spec.uplink_mbps
    seconds["round_seconds"] = lease_seconds - sum(seconds.values())
    return max(seconds, key=seconds.__getitem__)


def _explain_missing_offer(
    job: Requirements, fleet: FleetSnapshot, *, has_unavailable_boxes: bool
) -> Infeasibility:
    spec = job.spec
    counts = np.bincount(fleet.group_indices, fleet.get_weights(), len(fleet.groups)).tolist()
    groups = [(group, count) for group, count in zip(fleet.groups, counts, strict=True) if count]
    dataset_count = round(sum(count for group, count in groups if spec.dataset in group.datasets))
    code_count = round(sum(count for group, count in groups if has_code(group, spec)))
    offers = f"{code_count} have trainer {spec.trainer!r}"
    if spec.bundle is not None:
        offers = (
            f"{code_count} may run bundle {get_bundle_key(spec.bundle)}, which needs the site's "
            f"approval and [bundles] in the box's policy"
        )
    if dataset_count or not has_unavailable_boxes:
        offers = f"{dataset_count} offer dataset {spec.dataset!r} and {offers}"
    return Infeasibility(
        "" if dataset_count or has_unavailable_boxes else "dataset",
        f"none of {fleet.count_boxes()} boxes offers the task to tenant {spec.tenant!r}: {offers}",
    )
