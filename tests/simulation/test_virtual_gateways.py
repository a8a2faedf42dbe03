"""`lomara simulate --gateways`."""

from functools import cache

import pytest
from msgspec.structs import replace

from lomara.protocol.errors import LomaraError
from lomara.simulation.population import Population
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import (
    Scale,
    Workload,
    WorkloadEvent,
    load_workload,
    validate_workload,
)
from lomara.verification import history
from lomara.verification.report import Report, create_report
from lomara.verification.run import index_history

HOLD_SECONDS = 150.0


def create_workload(*events: WorkloadEvent) -> Workload:
    workload = load_workload("consortium", Scale(fleet_scale=0.01))
    fleet = replace(workload.fleet, site_count=2)
    return replace(workload, fleet=fleet, duration_seconds=900, events=events)


@cache
def simulate(
    hold_seconds: float | None, *events: WorkloadEvent
) -> tuple[Report, list[history.Event]]:
    lines = Simulator(create_workload(*events), gateway_hold_seconds=hold_seconds).run()
    return create_report(lines, include_bound=False), lines


def list_broken_safety_promises(report: Report) -> list[str]:
    promises = report.promises
    return [name for name in promises if name != "share" and promises[name].verdict == "broken"]


def count_lost_updates(events: list[history.Event]) -> int:
    leases = index_history(events).leases.values()
    return sum(lease.outcome == "uploaded" and lease.ack_time is None for lease in leases)


@pytest.mark.slow
def test_centre_carries_every_byte_without_gateways() -> None:
    report, _ = simulate(None)

    assert report.gateway_count == 0
    assert report.central_ingress_mb_per_second == pytest.approx(report.box_upload_mb_per_second)
    assert report.central_egress_mb_per_second == pytest.approx(report.box_download_mb_per_second)


@pytest.mark.slow
def test_gateways_divide_the_central_traffic_and_lose_no_update() -> None:
    (direct, _), (report, events) = simulate(None), simulate(HOLD_SECONDS)

    assert report.gateway_count == 2
    assert list_broken_safety_promises(report) == []
    assert count_lost_updates(events) == 0
    assert report.central_ingress_mb_per_second < direct.central_ingress_mb_per_second / 2
    assert report.central_egress_mb_per_second < direct.central_egress_mb_per_second / 4
    assert report.ack_latency_seconds.max < HOLD_SECONDS + 15


@pytest.mark.slow
@pytest.mark.parametrize("action", ["kill", "pause", "partition", "wipe", "rollback"])
def test_boxes_use_the_centre_during_a_fault_and_return_after_it(action: str) -> None:
    age_seconds = 60 if action == "rollback" else None
    fault = WorkloadEvent(400, action, "gateway", duration_seconds=30, age_seconds=age_seconds)
    (healthy, _), (report, events) = simulate(HOLD_SECONDS), simulate(HOLD_SECONDS, fault)

    assert history.FaultStart(400, action, ("site-0/site-0-gateway",)) in events
    assert list_broken_safety_promises(report) == []
    without_return, _ = simulate(HOLD_SECONDS, WorkloadEvent(400, "kill", "gateway"))
    assert (
        healthy.central_ingress_mb_per_second
        < report.central_ingress_mb_per_second
        < 0.8 * without_return.central_ingress_mb_per_second
    )
    assert report.updates_per_second > 0.95 * healthy.updates_per_second


@pytest.mark.slow
def test_overlapping_faults_of_gateways_and_the_leader_keep_the_promises() -> None:
    report, _ = simulate(
        HOLD_SECONDS,
        WorkloadEvent(290, "pause", "gateways", duration_seconds=3, fraction=1.0),
        WorkloadEvent(292, "kill", "leader", duration_seconds=20),
        WorkloadEvent(292.5, "wipe", "gateway", duration_seconds=1),
        WorkloadEvent(590, "partition", "gateways", fraction=0.5),
    )

    assert list_broken_safety_promises(report) == []


@pytest.mark.parametrize(
    ("event", "message"),
    [
        (WorkloadEvent(1, "kill", "gateways"), "fraction is required"),
        (WorkloadEvent(1, "kill", "gateway", fraction=0.5), "fraction does not apply"),
        (WorkloadEvent(1, "throttle", "gateway", fraction=0.5, factor=1), "expected one of sites"),
    ],
)
def test_invalid_gateway_fault_is_refused(event: WorkloadEvent, message: str) -> None:
    with pytest.raises(LomaraError, match=message):
        validate_workload(create_workload(event))


def test_shards_of_a_site_hold_each_of_its_boxes_once() -> None:
    population = Population(create_workload())

    boxes = [box for index in range(3) for box in population.create_boxes(index, 3, ["site-1"])]

    assert {box.site for box in boxes} == {"site-1"}
    assert len({box.name for box in boxes}) == len(boxes) == population.sites["site-1"]
    with pytest.raises(LomaraError, match="no box at site-2"):
        population.create_boxes(sites=["site-2"])
