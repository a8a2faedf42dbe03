"""The checker reports a bug planted in the real servers for each promise, and nothing without."""

import os
from pathlib import Path

import psutil
import pytest
import tomli_w

from lomara.simulation.bench import driver
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.workload import Scale
from lomara.verification.history import FaultEnd, FaultStart

pytestmark = pytest.mark.slow

TIME_SCALE = 10


def create_task(name, model="sensor", **keys):
    return {
        "name": name,
        "tenant": "research",
        "dataset": "records",
        "model": model,
        "update_mb": 0.01,
        "compute_units": 1,
        "train_seconds": 4,
        "round_seconds": 10,
        "min_updates": 2,
        "max_staleness": 4,
        **keys,
    }


@pytest.fixture
def run_with_bugs(tmp_path, monkeypatch):
    def run(bugs, duration_seconds, tasks, events=(), **options):
        paths = [str(Path(__file__).parent / "planted_bugs"), os.environ.get("PYTHONPATH")]
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, paths)))
        monkeypatch.setenv("PLANTED_BUGS", bugs)
        box_class = {
            "name": "standard",
            "box_count": 30,
            "slot_count": 2,
            "compute_units": 4,
            "uplink_mbps": [5, 20],
            "downlink_mbps": [50, 50],
        }
        workload = {
            "name": "planted",
            "seed": 1,
            "duration_seconds": duration_seconds,
            "fleet": {"speed_sigma": 0.2, "sample_count_sigma": 0.5, "classes": [box_class]},
            "datasets": [{"name": "records"}],
            "tenants": [{"name": "research"}],
            "tasks": tasks,
            "events": list(events),
        }
        path = tmp_path / "workload.toml"
        path.write_text(tomli_w.dumps(workload))
        options = BenchOptions(directory=tmp_path / "run", **options)
        return run_workload(path, Scale(time_scale=TIME_SCALE), options)[0]

    return run


def list_violations(report, promise):
    return "\n".join(report.promises[promise].violations)


PARTITION = {"at_seconds": 20, "action": "partition", "target": "leader", "duration_seconds": 70}


def test_correct_servers_keep_every_promise_through_faults(run_with_bugs):
    tasks = [
        create_task("imaging", "imaging"),
        create_task("text", "text", start_seconds=10),
        create_task("sensor", stop_seconds=110),
    ]
    events = [
        PARTITION,
        {"at_seconds": 5, "action": "set_weight", "target": "text", "weight": 2},
        {"at_seconds": 130, "action": "wipe", "target": "aggregator", "duration_seconds": 0},
    ]
    earlier_children = set(psutil.Process().children(recursive=True))

    report = run_with_bugs("", 180, tasks, events)

    verdicts = {name: result.verdict for name, result in report.promises.items()}
    assert verdicts == dict.fromkeys(verdicts, "kept") | {"share": "not evaluated"}, report.promises
    assert report.recomputed_version_count == sum(t.version_count for t in report.tasks.values())
    for task in report.tasks.values():
        assert task.quality[-1] > task.quality[0]
    assert report.cpu_seconds_per_gb > 0
    assert report.cpu_ms_per_update > 0
    assert set(psutil.Process().children(recursive=True)) <= earlier_children


def test_checker_reports_double_count_thin_round_stale_read_and_over_lease(run_with_bugs):
    tasks = [create_task(f"task-{index}", train_seconds=2 + 2 * index) for index in range(3)]
    tasks.append(create_task("thin", min_updates=25, max_leases=2))

    report = run_with_bugs("double_count thin_round stale_read over_lease", 70, tasks)

    assert "is wrong" in list_violations(report, "exactly_once")
    assert "min_updates=25" in list_violations(report, "minimum")
    assert "was visible before it began" in list_violations(report, "versions")
    assert "for capacity" in list_violations(report, "capacity")


def test_checker_reports_missing_epoch_check(run_with_bugs, monkeypatch):
    monkeypatch.setattr(driver, "FINAL_ROUND_TIMEOUT_SECONDS", 5)
    # The first leases end while the leader is cut off, and two more tasks wait for their slots.
    tasks = [create_task(f"task-{i}", train_seconds=50, round_seconds=30) for i in range(4)]

    report = run_with_bugs("no_epoch_check", 80, tasks, [PARTITION])

    assert "cut off since" in list_violations(report, "minority")


def test_checker_reports_receipt_before_second_copy(run_with_bugs, monkeypatch):
    monkeypatch.setattr(driver, "FINAL_ROUND_TIMEOUT_SECONDS", 5)

    async def wipe_fullest_node(injector, clock, record):
        await clock.sleep_until(40)
        nodes = (max(injector.cluster.get_status().nodes, key=lambda node: node.blob_count).name,)
        await injector.start_fault("wipe", nodes)
        record(FaultStart(clock.get_time(), "wipe", nodes))
        injector.end_fault("wipe", nodes)
        record(FaultEnd(clock.get_time(), "wipe", nodes))

    tasks = [create_task("task", round_seconds=100, max_staleness=0)]

    report = run_with_bugs("single_copy", 50, tasks, drive_faults=wipe_fullest_node)

    assert "did not publish them" in list_violations(report, "exactly_once")
