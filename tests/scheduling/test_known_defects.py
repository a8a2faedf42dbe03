"""Past defects of the scheduler, each with its control."""

import pytest
from msgspec.structs import replace
from support.scheduling import create_task, create_workload

from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import BoxClass
from lomara.verification.report import create_report


@pytest.mark.slow
@pytest.mark.parametrize("stop_seconds", [None, 560])
def test_cancelled_member_leaves_its_family_its_share(stop_seconds):
    keys = {"compute_units": 2, "min_updates": 5}
    member_keys = keys | {"model": "imaging", "update_mb": 130, "train_seconds": 70}
    member_keys |= {"round_seconds": 200, "merge_family": "family", "true_cluster": "a"}
    other_keys = keys | {
        "model": "text",
        "update_mb": 20,
        "train_seconds": 50,
        "round_seconds": 120,
    }
    tasks = [create_task(name, "a", **member_keys) for name in ("first", "second")]
    tasks.append(create_task("cancelled", "a", stop_seconds=stop_seconds, **member_keys))
    tasks += [create_task("text", "b", **other_keys), create_task("notes", "c", **other_keys)]
    boxes = BoxClass("box", 200, 2, 4, (5, 10), (50, 200))
    workload = create_workload([boxes], tasks, 1400, speed_sigma=0.3, dropout_probability=0.1)

    events = Simulator(replace(workload, seed=3)).run()

    assert create_report(events, include_bound=False).worst_share >= 0.9


@pytest.mark.parametrize("uplink_mbps", [300, 800])
def test_no_lease_is_suspended_on_a_box_without_suspension(uplink_mbps, caplog):
    keys = {"update_mb": 1, "max_staleness": 5}
    tasks = [
        create_task("long", train_seconds=90, round_seconds=90, uplink_mbps=uplink_mbps, **keys)
    ]
    tasks += [
        create_task(
            f"short{index}", train_seconds=seconds, round_seconds=1, start_seconds=10, **keys
        )
        for index, seconds in enumerate((0.7, 1.1, 1.7, 2.3))
    ]
    box = BoxClass("box", 1, 3, 3, (1000, 1000), (1000, 1000), max_suspended_leases=0)

    Simulator(create_workload([box], tasks, 120)).run()

    failures = [message for message in caplog.messages if "scheduler failed" in message]
    caplog.clear()
    assert not failures
