"""Runs boxes and readers against a local cluster through faults, and returns the record."""

import asyncio
import contextlib
import json
import logging
import random
import re
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
from safetensors.numpy import save

from independent.agents import BUNDLE_PLACEHOLDER, create_agent_model, run_agents
from independent.api_client import ApiClient, RetryableError
from independent.box_client import BEHAVIOUR_WEIGHTS
from independent.faults import (
    AGGREGATION_BREAKPOINTS,
    enable_host_faults,
    inject_fault,
    resume_worker,
    start_rejoin,
    stop_at_breakpoint,
)
from independent.gateways import (
    SitePlan,
    load_received_sums,
    run_cluster_with_gateways,
    select_busiest_gateways,
)
from independent.operations import OPERATIONS
from independent.record import Fault, Json, Read, Record
from independent.session import RECOVERY_TIMEOUT_SECONDS, Session, list_coordinators
from lomara.simulation.faults.injector import FaultInjector

# docs/timeouts.md: a node's inventory is compared when it connects, not before.
INVENTORY_DELAY_SECONDS = 4.0
LAST_ANSWER_SECONDS = 5.0  # For agents to log the answers that the cluster has decided.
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
PRIVACY = {"clip_norm": 1.0, "max_epsilon": 1e4, "delta": 1e-6, "noise_multiplier": 0.2}
FULL_CAPACITY = CAPACITY | {"max_suspended_leases": 2, "features": ["clipping"]}

logger = logging.getLogger(__name__)


def create_spec(name: str, tenant: str, seconds: float, **overrides: object) -> Json:
    """Return a spec whose leases and rounds take about `seconds`. None removes a key."""
    spec = {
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
    return {key: value for key, value in spec.items() if value is not None}


def create_model(element_count: int) -> bytes:
    weight = np.random.default_rng(element_count).random(element_count, np.float32)
    return save(
        {"weight": weight, "counter": np.zeros(4, np.int64), "norm.running_mean": weight[:8]}
    )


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


def create_learning_specs() -> list[Json]:
    """Return tasks with the other optimizers and encodings, the default bounds, and privacy."""
    no_bounds = {"max_update_norm": None, "max_sample_count": None}
    momentum = {"name": "fedavgm", "momentum": 0.5}
    return [
        create_spec("momentum", "radiology", 1.0, optimizer=momentum, encoding="bfloat16"),
        create_spec("adam", "radiology", 1.0, optimizer={"name": "fedadam"}, encoding="int8"),
        create_spec("unbounded", "pathology", 1.0, **no_bounds),
        create_spec("private", "pathology", 1.0, round_seconds=2, privacy=PRIVACY, **no_bounds),
    ]


def create_agent_specs() -> list[Json]:
    """Return synchronous tasks whose deltas must pass through the agent's own encoding."""
    common = {"round_seconds": 4, "max_staleness": 0, "min_updates": 2}
    common |= {"max_update_norm": None, "max_sample_count": None}
    options = {
        "evaluated": {"encoding": "native", "evaluation_box_count": 4},
        "rounded": {"encoding": "bfloat16"},
        "bundled": {"encoding": "int8", "bundle": BUNDLE_PLACEHOLDER, "trainer": None},
        "private": {"encoding": "int8", "privacy": PRIVACY},
    }
    return [create_spec(name, "radiology", 0.2, **common, **options[name]) for name in options]


@dataclass
class Scenario:
    # (action, target). A target is "leader", "follower", "minority" (with the leader), "all",
    # "rejoining", "aggregator" (the busiest), "gateway" (each site's busiest), "gateways",
    # "leader_zone", "follower_zone", "cell_leader" (of the last cell), or one of
    # AGGREGATION_BREAKPOINTS: the node that next reaches it.
    # The target of one of OPERATIONS is its argument.
    faults: Sequence[tuple[str, str]]
    fault_seconds: tuple[float, float] = (1.0, 7.0)
    min_interval_seconds: float = 0.0  # From the start of one fault to the start of the next.
    coordinator_count: int = 3
    aggregator_count: int | None = None  # None: only the coordinators.
    cell_count: int = 1  # Each but the root gets a site of other_box_count boxes.
    other_box_count: int = 0
    has_separate_coordinators: bool = False
    zones: Sequence[str] = ()  # Of each node.
    memory_budget_mb: int | None = None  # A small one makes uploads use the spool's files.
    box_count: int = 12  # At the site without a gateway.
    gateways: dict[str, SitePlan] = field(default_factory=dict)  # By site.
    agents: dict[str, int] = field(default_factory=dict)  # Real ones, in place of boxes, by site.
    capacity: Json = field(default_factory=CAPACITY.copy)
    min_element_count: int = 0  # Of each model.
    specs: list[Json] = field(default_factory=create_safety_specs)
    behaviour_weights: dict[str, int] = field(default_factory=BEHAVIOUR_WEIGHTS.copy)
    seed: int = 1


def create_resumption_scenario(faults: Sequence[tuple[str, str]], **fields: Any) -> Scenario:
    """Most uploads pause for longer than a node's restart takes, in leases that have the time."""
    return Scenario(
        faults,
        fault_seconds=(0.0, 1.0),
        min_element_count=100_000,
        specs=[
            create_spec(name, "radiology", 1.0, round_seconds=12, max_staleness=4, min_updates=2)
            for name in ("first", "second")
        ],
        behaviour_weights=BEHAVIOUR_WEIGHTS | {"normal": 20, "interrupted": 120},
        **fields,
    )


def run_scenario(scenario: Scenario, directory: Path) -> Record:
    has_breakpoints = any(target in AGGREGATION_BREAKPOINTS for _, target in scenario.faults)
    with (
        enable_host_faults(has_breakpoints=has_breakpoints, has_gateways=bool(scenario.gateways)),
        run_cluster_with_gateways(
            directory,
            scenario.gateways,
            coordinator_count=scenario.coordinator_count,
            aggregator_count=scenario.aggregator_count,
            separate_aggregators=scenario.has_separate_coordinators,
            proxy_aggregators=True,
            zones=scenario.zones,
            cell_count=scenario.cell_count,
        ) as injector,
    ):
        if scenario.memory_budget_mb:
            _restart_with_memory_budget(injector, scenario.memory_budget_mb)
        record = _create_record(scenario)
        if scenario.agents:
            with run_agents(injector.cluster, scenario.agents, record):
                asyncio.run(_run_clients(scenario, injector, record))
                time.sleep(LAST_ANSWER_SECONDS)
        else:
            asyncio.run(_run_clients(scenario, injector, record))
            record.sums = load_received_sums(injector, record)
        # A coordinator survives a scheduler's exception, so no client would notice one.
        for name in list_coordinators(injector):
            log = injector.cluster.get_log_path(name).read_text(errors="replace")
            assert "the scheduler failed" not in log, f"the scheduler of {name} raised an exception"
        return record


def _restart_with_memory_budget(injector: FaultInjector, memory_budget_mb: int) -> None:
    cluster = injector.cluster
    for name in (node.name for node in cluster.config.aggregators):
        cluster.kill_nodes([name])
        path = cluster.get_node_directory(name) / "node.toml"
        settings = re.sub(r"(?m)^memory_budget_mb.*", "", path.read_text())
        path.write_text(f"{memory_budget_mb = }\n{settings}")
        cluster.start_node(name)


def _create_record(scenario: Scenario) -> Record:
    specs = {spec["name"]: spec for spec in scenario.specs}
    models = {
        name: create_model(
            scenario.min_element_count + (500 if "merge_family" in spec else 1000 * index)
        )
        for index, (name, spec) in enumerate(specs.items(), 1)
    }
    if scenario.agents:
        models = dict.fromkeys(specs, create_agent_model(scenario.agents))
    record = Record(dict(scenario.capacity), 0, specs, models)
    record.min_sum_sizes = {site: plan.min_sum_size for site, plan in scenario.gateways.items()}
    return record


async def _run_clients(scenario: Scenario, injector: FaultInjector, record: Record) -> None:
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector) as http, asyncio.TaskGroup() as group:
        session = Session(injector, http, group, record, scenario.behaviour_weights, scenario.seed)
        api = session.api
        await session.wait_for_repair()
        for name, spec in record.specs.items():
            await api.submit_task(spec, record.initial_models[name])
        record.start_time = time.monotonic()
        session.start_boxes(scenario.box_count)
        for cell in range(1, scenario.cell_count):
            await api.request("PUT", f"/v1/sites/site{cell}/cell", b'{"cell": %d}' % cell)
            session.start_boxes(scenario.other_box_count, f"site{cell}")
        for site, plan in scenario.gateways.items():
            session.start_boxes(plan.box_count, site)
        for node, address in zip(list_coordinators(injector), api.addresses, strict=True):
            session.start_task(_read_versions(api, node, address, record))

        await session.wait_for_progress()
        await _inject_faults(scenario, session)
        record.end_time = time.monotonic()
        await session.end_tasks(session.task_names)
        session.cancel_tasks()
        await asyncio.gather(*map(session.collect_results, session.task_names))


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


async def _inject_faults(scenario: Scenario, session: Session) -> None:
    generator = random.Random(scenario.seed)
    has_family = any("merge_family" in spec for spec in scenario.specs)
    for index, (action, target) in enumerate(scenario.faults):
        next_time = time.monotonic() + scenario.min_interval_seconds
        if has_family and index == len(scenario.faults) // 3:
            body = json.dumps({"groups": SPLIT_GROUPS}).encode()
            await session.api.request("POST", f"/v1/families/{FAMILY}/split", body)
        if action in OPERATIONS:
            logger.info("%s %s", action, target)
            await OPERATIONS[action](session, target)
        else:
            await _run_fault(session, action, target, generator.uniform(*scenario.fault_seconds))
        if target.endswith("_zone"):
            continue  # _select_zone waits only for the status that an operator would read.
        await session.wait_for_repair()
        if action in ("wipe", "rollback"):
            await asyncio.sleep(INVENTORY_DELAY_SECONDS)
            await session.wait_for_repair()
        await asyncio.sleep(max(0, next_time - time.monotonic()))
    await session.wait_for_repair()
    await session.wait_for_progress()


async def _run_fault(session: Session, action: str, target: str, seconds: float) -> None:
    injector = session.injector
    nodes = await _select_nodes(session, target)
    logger.info("%s %s: %s", action, target, ", ".join(nodes))
    async with inject_fault(injector, action, nodes):
        resume_worker(injector, nodes[0])
        start_time = time.monotonic()
        await asyncio.sleep(seconds)
        if target != "all":
            await session.wait_for_progress(excluded_nodes=nodes)
        session.record.faults.append(Fault(action, nodes, start_time, time.monotonic()))


async def _select_zone(session: Session, *, has_leader: bool) -> tuple[str, ...]:
    """Return the nodes of a zone, as soon as the status says that the cluster can lose it."""
    previous_nodes = [fault.nodes for fault in session.record.faults]
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        while True:
            status = await session.api.get_json("/v1/status")
            zones = [x for x in status["zones"] if (status["leader"] in x["nodes"]) == has_leader]
            zones.sort(key=lambda zone: previous_nodes.count(tuple(zone["nodes"])))
            if zones and zones[0]["can_be_lost"]:
                return tuple(zones[0]["nodes"])
            await asyncio.sleep(0.05)


async def _select_nodes(session: Session, target: str) -> tuple[str, ...]:
    injector = session.injector
    if target == "all":
        return tuple(injector.cluster.node_names)
    if target in AGGREGATION_BREAKPOINTS:
        return (await stop_at_breakpoint(injector, target),)
    if target in ("leader_zone", "follower_zone"):
        return await _select_zone(session, has_leader=target == "leader_zone")
    if target == "cell_leader":
        return (await session.find_cell_leader(-1),)
    if target == "rejoining":
        return (await start_rejoin(injector),)
    if target == "gateways":
        return tuple(injector.gateways.node_names)
    if target == "gateway":
        return await select_busiest_gateways(session.api)
    return await injector.select_nodes(target)
