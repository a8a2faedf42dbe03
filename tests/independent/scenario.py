"""Runs boxes and readers against a local cluster through faults, and returns the record."""

import asyncio
import contextlib
import copy
import json
import logging
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import numpy as np
from safetensors.numpy import save

from independent.api_client import ApiClient, RetryableError
from independent.box_client import BEHAVIOUR_WEIGHTS, Box
from independent.faults import (
    MERGE_BREAKPOINTS,
    enable_host_faults,
    inject_fault,
    resume_worker,
    stop_at_breakpoint,
)
from independent.record import Fault, Json, Read, Record, Version
from lomara.deployment.membership import connect_operator
from lomara.simulation.faults.injector import FaultInjector, run_cluster

RECOVERY_TIMEOUT_SECONDS = 120.0
# docs/architecture.md: a node's inventory is compared when it connects, not before.
INVENTORY_DELAY_SECONDS = 4.0
FAMILY = "heart"
SPLIT_GROUPS = [["right", "left"], ["middle"]]
CAPACITY = {
    "slot_count": 2,
    "compute_units": 2.5,
    "uplink_mbps": 50.0,
    "downlink_mbps": 100.0,
    "datasets": ["xray"],
    "trainers": ["random"],
}

logger = logging.getLogger(__name__)


def create_spec(name: str, tenant: str, seconds: float, **overrides: object) -> Json:
    """Return a spec whose leases and rounds take about `seconds`."""
    return {
        "name": name,
        "tenant": tenant,
        "dataset": "xray",
        "trainer": "random",
        "train_seconds": seconds,
        "round_seconds": seconds,
        "min_updates": 3,
        "weight": 1.0,
        "max_staleness": 2,
        "retain_versions": 1000,
        "max_update_norm": 1e6,
        "max_sample_count": 100,
        **overrides,
    }


def create_model(element_count: int) -> bytes:
    weight = np.random.default_rng(element_count).random(element_count, np.float32)
    return save({"weight": weight, "counter": np.zeros(4, np.int64)})


def create_family_specs(seconds: float, **overrides: object) -> list[Json]:
    family = {"merge_family": FAMILY, "merge_size": 3, "head_tensors": ["counter"], **overrides}
    names = ("left", "middle", "right")
    return [create_spec(name, "cardiology", seconds, **family) for name in names]


def create_safety_specs() -> list[Json]:
    return [
        *create_family_specs(1.0),
        create_spec("buffered", "radiology", 1.0),
        create_spec("synchronous", "radiology", 0.7, max_staleness=0, round_seconds=1.5),
        create_spec("wide", "pathology", 1.0, compute_units=1.5, min_updates=5, abort_seconds=8.0),
        create_spec("thin", "pathology", 0.5, min_updates=10_000, abort_seconds=5.0),
    ]


@dataclass
class Scenario:
    # (action, target). A target is "leader", "follower", "minority" (with the leader), "all", or
    # one of MERGE_BREAKPOINTS: the node that next reaches it.
    faults: Sequence[tuple[str, str]]
    fault_seconds: tuple[float, float] = (1.0, 7.0)
    min_interval_seconds: float = 0.0  # From the start of one fault to the start of the next.
    coordinator_count: int = 3
    aggregator_count: int | None = None  # None: only the coordinators.
    box_count: int = 12
    min_element_count: int = 0  # Of each model.
    specs: list[Json] = field(default_factory=create_safety_specs)
    behaviour_weights: dict[str, int] = field(default_factory=BEHAVIOUR_WEIGHTS.copy)
    seed: int = 1


def run_scenario(scenario: Scenario, directory: Path) -> Record:
    has_breakpoints = any(target in MERGE_BREAKPOINTS for _, target in scenario.faults)
    with (
        enable_host_faults(has_breakpoints=has_breakpoints),
        run_cluster(
            directory,
            partitionable=True,
            coordinator_count=scenario.coordinator_count,
            aggregator_count=scenario.aggregator_count,
        ) as injector,
    ):
        record = asyncio.run(_run_clients(scenario, injector))
        # A coordinator survives a scheduler's exception, so no client would notice one.
        for name in _list_coordinators(injector):
            log = injector.cluster.get_log_path(name).read_text(errors="replace")
            assert "the scheduler failed" not in log, f"the scheduler of {name} raised an exception"
        return record


async def _run_clients(scenario: Scenario, injector: FaultInjector) -> Record:
    specs = {spec["name"]: spec for spec in scenario.specs}
    models = {
        name: create_model(
            scenario.min_element_count + (500 if "merge_family" in spec else 1000 * index)
        )
        for index, (name, spec) in enumerate(specs.items(), 1)
    }
    record = Record(CAPACITY, scenario.box_count, specs, models)
    directory = injector.cluster.directory.path
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as group:
        api = ApiClient(session, directory / "operator")
        fleet_api, bulk_addresses = ApiClient(session, directory / "fleet"), set[str]()
        for name, spec in specs.items():
            await api.submit_task(spec, models[name])
        record.start_time = time.monotonic()
        weights = scenario.behaviour_weights
        boxes = {
            name: Box(name, fleet_api, record, bulk_addresses, weights, scenario.seed)
            for name in (f"sim-{index}" for index in range(scenario.box_count))
        }
        tasks = [group.create_task(box.run()) for box in boxes.values()]
        for node, address in zip(_list_coordinators(injector), api.addresses, strict=True):
            tasks.append(group.create_task(_read_versions(api, node, address, record)))

        await _wait_for_progress(api, record)
        await _inject_faults(scenario, injector, api, record)
        record.end_time = time.monotonic()
        await _end_tasks(api, record)
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            leases = list(record.leases.values())
            await asyncio.gather(*(boxes[lease.box].resolve_lease(lease) for lease in leases))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*(_collect_results(api, record, name) for name in specs))
    return record


def _list_coordinators(injector: FaultInjector) -> list[str]:
    return [node.name for node in injector.cluster.config.coordinators]


async def _read_versions(api: ApiClient, node: str, address: str, record: Record) -> None:
    while True:
        start_time = time.monotonic()
        with contextlib.suppress(RetryableError):
            reply = json.loads(await api.request_once(address, "GET", "/v1/versions"))
            versions = {
                item["task"]: (item["number"], item["digest"]) for item in reply["versions"]
            }
            read = Read(node, start_time, time.monotonic(), reply["cluster_time"], versions)
            record.reads.append(read)
        await asyncio.sleep(0.1)


async def _wait_until(description: str, is_done: Callable[[], Awaitable[bool]]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not await is_done():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        await asyncio.sleep(0.2)


async def _wait_for_progress(api: ApiClient, record: Record) -> None:
    async def get_numbers() -> dict[str, int]:
        versions = (await api.get_json("/v1/versions"))["versions"]
        return {item["task"]: item["number"] for item in versions}

    async def has_published() -> bool:
        return all(
            number > initial_numbers[task] or record.specs[task]["min_updates"] > record.box_count
            for task, number in (await get_numbers()).items()
        )

    initial_numbers = await get_numbers()
    await _wait_until(f"every task publishes after {initial_numbers}", has_published)


async def _wait_for_repair(injector: FaultInjector, api: ApiClient, record: Record) -> None:
    async def is_repaired() -> bool:
        # As `lomara cluster members`: /v1/status does not tell whether an etcd member votes.
        async with connect_operator(injector.cluster.directory) as operator:
            members = (await operator.get_member_statuses()).values()
        status = await api.get_json("/v1/status")
        return (
            status["leader"] is not None
            and all(member and member.state == "voter" for member in members)
            and status["under_replicated_blob_count"] == 0
            and status["online_box_count"] == record.box_count
            and all(
                node["role"] in ("leader", "follower", "aggregator") and node["worker_count"]
                for node in status["nodes"]
            )
        )

    await _wait_until("every node and box is back and every blob has its copies", is_repaired)


async def _inject_faults(
    scenario: Scenario, injector: FaultInjector, api: ApiClient, record: Record
) -> None:
    generator = random.Random(scenario.seed)
    has_family = any("merge_family" in spec for spec in scenario.specs)
    for index, (action, target) in enumerate(scenario.faults):
        next_time = time.monotonic() + scenario.min_interval_seconds
        if has_family and index == len(scenario.faults) // 3:
            body = json.dumps({"groups": SPLIT_GROUPS}).encode()
            await api.request("POST", f"/v1/families/{FAMILY}/split", body)
        nodes = await _select_nodes(injector, target)
        logger.info("%s %s: %s", action, target, ", ".join(nodes))
        async with inject_fault(injector, action, nodes):
            resume_worker(injector, nodes[0])
            start_time = time.monotonic()
            await asyncio.sleep(generator.uniform(*scenario.fault_seconds))
            if target != "all":
                names = _list_coordinators(injector)
                await _wait_for_progress(_exclude_nodes(api, names, nodes), record)
            record.faults.append(Fault(action, nodes, start_time, time.monotonic()))
        await _wait_for_repair(injector, api, record)
        if action in ("wipe", "rollback"):
            await asyncio.sleep(INVENTORY_DELAY_SECONDS)
            await _wait_for_repair(injector, api, record)
        await asyncio.sleep(max(0, next_time - time.monotonic()))
    await _wait_for_progress(api, record)


async def _select_nodes(injector: FaultInjector, target: str) -> tuple[str, ...]:
    if target == "all":
        return tuple(injector.cluster.node_names)
    if target in MERGE_BREAKPOINTS:
        return (await stop_at_breakpoint(injector, target),)
    return await injector.select_nodes(target)


def _exclude_nodes(api: ApiClient, names: Sequence[str], excluded: Sequence[str]) -> ApiClient:
    client = copy.copy(api)
    client.addresses = [
        address for name, address in zip(names, api.addresses, strict=True) if name not in excluded
    ]
    return client


async def _end_tasks(api: ApiClient, record: Record) -> None:
    """A cancelled task publishes its waiting updates if they meet its minimum."""

    async def is_drained() -> bool:
        for name, spec in record.specs.items():
            leases = (await api.get_json(f"/v1/tasks/{name}/pending"))["leases"]
            if len({lease.rpartition(":")[0] for lease in leases}) >= spec["min_updates"]:
                return False
        return True

    async def has_no_lease() -> bool:
        return (await api.get_json("/v1/status"))["lease_count"] == 0

    for name in record.specs:
        await api.request("POST", f"/v1/tasks/{name}/cancel")
    await _wait_until("every lease has ended", has_no_lease)
    await _wait_until("every cancelled task has published", is_drained)


async def _collect_results(api: ApiClient, record: Record, task: str) -> None:
    pending = await api.get_json(f"/v1/tasks/{task}/pending")
    record.pending[task], record.versions[task] = pending["leases"], []
    for info in (await api.get_json(f"/v1/tasks/{task}/versions?limit=1000"))["versions"]:
        path = f"/v1/tasks/{task}/versions/{info['number']}"
        manifest = await api.get_json(f"{path}/manifest") if info["number"] else {}
        model = await api.request("GET", f"{path}/model")
        record.versions[task].append(Version(info, manifest, model))
