"""Runs one case on real nodes, gateways and agents, through the SDK."""

import asyncio
import contextlib
import json
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

import msgspec
from support.agents import run_agent
from support.gateways import Gateway
from support.policies import CAPACITY, write_policy
from support.waiting import wait_until

from differential.record import Json, RunRecord, TaskRecord, VersionRecord
from differential.trainer import find_last_start, get_marker_path
from differential.workload import (
    ARRAY_SHAPES,
    BOX_NAMES,
    HELD_OUT_EVALUATORS,
    HELD_OUT_SITES,
    SCALAR_NAMES,
    SITES,
    create_generator,
    create_model,
)
from lomara.aggregator.statistics import fetch_statistics
from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster

# An upload event follows the end of a round's training by up to this.
MAX_EVENT_DELAY_SECONDS = 0.05

Event = Callable[[LocalCluster, Client], None]


@dataclass
class Case:
    """The settings of a run. Each feature changes some."""

    seed: int
    version_count: int = 8
    task_names: tuple[str, ...] = ("first",)
    keys: Json = field(default_factory=dict)  # Of each task, like `optimizer`.
    optimizer: Json = field(default_factory=dict)
    site_lags: dict[str, int] = field(default_factory=dict)  # The versions that a lease lasts.
    has_held_out_site: bool = False
    has_local_tensors: bool = False  # Unless its tasks are merged, which refuses them.
    fork_version: int | None = None  # Of the first task, which is forked once it has finished.
    declares_inline: bool = True
    capacity: Json = field(default_factory=dict)  # Further keys of each box's policy.
    node_count: int = 3
    cell_count: int = 1
    gateway_policies: dict[str, Json] = field(default_factory=dict)  # By site.
    # By base version: while every box trains it, and while the updates are in transit.
    training_events: dict[int, Event] = field(default_factory=dict)
    upload_events: dict[int, Event] = field(default_factory=dict)

    def create_spec(self, name: str) -> Json:
        spec = {
            "name": name,
            "tenant": "tenant",
            "dataset": "data",
            "trainer": "trainer",
            "train_seconds": 1,
            "round_seconds": 60,
            "min_updates": len(BOX_NAMES),
            "max_staleness": 0,
            "max_versions": self.version_count,
            "retain_versions": self.version_count + 1,
            "best_metric": "loss",
            "scalars": ["prevalence"],
            "optimizer": {"buffer_tensors": ["codebook"], **self.optimizer},
            "config": {"seed": self.seed, "frozen_names": self.keys.get("frozen_tensors", [])},
            **self.keys,
        }
        spec["config"]["has_local_tensors"] = self.has_local_tensors and "merge_family" not in spec
        if spec["config"]["has_local_tensors"]:
            spec["local_tensors"] = ["personal"]
        if self.has_held_out_site:
            spec["sites"] = [f"!{site}" for site in HELD_OUT_SITES]
            if "merge_family" not in spec and not self.site_lags:
                spec["min_sites"] = len(SITES)
            if "evaluation_box_count" in spec:
                spec["evaluation_sites"] = ["south", *HELD_OUT_SITES]
                spec["evaluation_box_count"] = len(HELD_OUT_EVALUATORS)
        return {"target_updates": spec["min_updates"]} | spec


def run_case(case: Case, directory: Path) -> RunRecord:
    (marker_directory := directory / "markers").mkdir()
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            LocalCluster.create(directory / "cluster", case.node_count, cell_count=case.cell_count)
        )
        client = stack.enter_context(cluster.create_client(retry_seconds=60))
        gateways = []
        for site, policy in case.gateway_policies.items():
            gateways.append(Gateway(cluster, client, directory / f"{site}-gateway", site, **policy))
            stack.callback(gateways[-1].kill)
            gateways[-1].start()
        sites = SITES | (HELD_OUT_SITES if case.has_held_out_site else {})
        for site, boxes in sites.items():
            token = client.admin.create_site_token(site).token
            for box in boxes:
                path = _write_box_policy(directory / box, marker_directory, case.capacity)
                stack.enter_context(run_agent(path, token, declares_inline=case.declares_inline))
        box_count = sum(map(len, sites.values()))
        wait_until(lambda: client.get_status().online_box_count == box_count)

        specs = [msgspec.convert(case.create_spec(name), TaskSpec) for name in case.task_names]
        client.submit_tasks([(spec, create_model(case.seed, spec.name)) for spec in specs])
        _pace_training(case, cluster, client, marker_directory)
        wait_until(lambda: all(client.admin.get_site_cell(x).target_cell is None for x in SITES))
        tasks = {name: _read_task(case.create_spec(name), client) for name in case.task_names}
        if case.fork_version is not None:
            tasks["fork"] = _run_fork(case, client, marker_directory)
        return RunRecord(
            case.seed,
            tasks,
            {lease for box in BOX_NAMES for lease in _read_receipts(directory / box)},
            [boxes for gateway in gateways for boxes in gateway.list_sent_sums()],
            {site: client.admin.get_site_cell(site).cell for site in SITES},
            local_values={
                path.name: list(map(json.loads, path.read_text().splitlines()))
                for path in marker_directory.glob("local-*")
            },
            has_small_sums=any(
                1 < policy.get("min_sum_size", 1) < 8 for policy in case.gateway_policies.values()
            ),
            inline_upload_count=_count_inline_uploads(client),
            device_counts={int(path.suffix[1:]) for path in marker_directory.glob("devices.*")},
        )


def _write_box_policy(directory: Path, marker_directory: Path, capacity: Json) -> Path:
    trainer = {"entry": "differential.trainer", "directory": str(Path(__file__).parents[1])}
    return write_policy(
        directory,
        options={"box": directory.name, "marker_directory": str(marker_directory)},
        trainers={"trainer": trainer},
        capacity=CAPACITY | capacity,
        scalars=(*SCALAR_NAMES, "timings"),
        arrays={"shapes": ARRAY_SHAPES},
    )


def _pace_training(case: Case, cluster: LocalCluster, client: Client, directory: Path) -> None:
    """Trainers wait for a version's marker, so the tasks cannot end before their events."""
    generator = create_generator(case.seed, "events")
    for number in range(case.version_count + 1):
        for name in case.task_names:
            _wait_for_version(client, name, number)
            for site, lag in case.site_lags.items():
                get_marker_path(directory, name, site, number - lag).touch()
        if number in case.site_lags.values():  # Later stale updates compete with the fresh ones.
            wait_until(lambda: client.list_pending_leases(case.task_names[0]).leases, interval=0.02)
        if number in case.training_events:
            _wait_for_training(directory, number)
            case.training_events[number](cluster, client)
        for name, site in product(case.task_names, SITES.keys() - case.site_lags.keys()):
            get_marker_path(directory, name, site, number).touch()
        if number in case.upload_events:
            time.sleep(generator.uniform(0, MAX_EVENT_DELAY_SECONDS))
            case.upload_events[number](cluster, client)


def _wait_for_training(directory: Path, number: int) -> None:
    wait_until(lambda: min(find_last_start(directory, box) for box in BOX_NAMES) >= number)


def _wait_for_version(client: Client, task: str, number: int) -> None:
    wait_until(lambda: client.get_version(task).number >= number, interval=0.02)


def _run_fork(case: Case, client: Client, marker_directory: Path) -> TaskRecord:
    """Its rounds are synchronous and complete, so its versions' losses are comparable."""
    changes = {"max_versions": 4, "early_stopping_versions": 1, "max_staleness": 0}
    changes |= {"min_updates": len(BOX_NAMES), "target_updates": len(BOX_NAMES)}
    for site, number in product(SITES, range(changes["max_versions"])):
        get_marker_path(marker_directory, "fork", site, number).touch()
    parent = case.task_names[0], case.fork_version
    is_merged = "+" in client.get_version(*parent).job
    client.fork_task(parent[0], "fork", changes, version=parent[1], reset_optimizer=is_merged)
    client.wait_for_task("fork", timeout_seconds=60, poll_seconds=0.05)
    record = _read_task(case.create_spec("fork") | changes, client)
    record.parent, record.has_parent_state = parent, bool(case.optimizer) and not is_merged
    return record


def _read_task(spec: Json, client: Client) -> TaskRecord:
    task, versions = spec["name"], []
    expected_count = spec.get("evaluation_box_count", 0)
    wait_until(lambda: client.get_version(task).evaluation_count >= expected_count)
    client.wait_for_task(task, timeout_seconds=60, poll_seconds=0.05)
    for info in client.list_versions(task):
        manifest = client.get_manifest(task, info.number) if info.number else {"updates": []}
        tensors = dict(client.pull_model(task, info.number).to_numpy())
        arrays = {}
        if "arrays" in spec:
            pooled = client.get_arrays(task, info.number)
            arrays = {site: dict(sums) for site, sums in {"": pooled, **pooled.sites}.items()}
        versions.append(VersionRecord(*msgspec.to_builtins([info, manifest]), tensors, arrays))
    pending_leases = list(client.list_pending_leases(task).leases)
    return TaskRecord(spec, versions, pending_leases, client.get_version(task, "best").number)


def _count_inline_uploads(client: Client) -> int:
    addresses = [worker.control_address for worker in client.get_status().workers]
    statistics = asyncio.run(fetch_statistics(addresses, client.profile))
    return sum(worker.inline_upload_count for worker in statistics.values())


def _read_receipts(directory: Path) -> list[str]:
    lines = (directory / "agent.log").read_text().splitlines(keepends=True)
    entries = [json.loads(line) for line in lines if line.endswith("}\n")]
    return [x["lease"] for x in entries if x["message"].startswith("update acknowledged")]
