"""A site's administrator at work, with real agents on a real cluster."""

import time
from datetime import UTC, datetime, timedelta

import pytest
from support.hospitals import open_hospital
from support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def hospital(cluster, tmp_path):
    with open_hospital(cluster, tmp_path) as value:
        yield value


def get_box(hospital, name):
    return next(box for box in hospital.site.list_boxes() if box.name == name)


def test_pause_hours_and_withdrawal_stop_leases_and_entitlement(hospital):
    hospital.start_box("controlled")
    hospital.submit_task("endless", config={"mode": "hang"})
    closed_day = (datetime.now(UTC) + timedelta(days=3)).strftime("%a")

    def get_usage():
        task = hospital.researcher.get_task("endless")
        return task.running_count, task.share.entitled_slot_count > 0

    for stop, start in [
        (["pause"], ["resume"]),
        (["hours", f"{closed_day} 08:00-17:00", "--time-zone", "UTC"], ["hours", "--always"]),
        (["withdraw", "endless"], ["rejoin", "endless"]),
    ]:
        wait_until(lambda: get_usage() == (1, True))
        hospital.run_command("administrator", "site", *stop)
        assert hospital.researcher.get_task("endless").running_count == 0
        wait_until(lambda: get_usage() == (0, False))
        assert get_box(hospital, "controlled").is_online
        hospital.run_command("administrator", "site", *start)
    wait_until(lambda: get_usage() == (1, True))

    error = hospital.run_command(
        "administrator", "site", "hours", "Mon-Fri", "18:00-06:00", expected_status=1
    )
    assert "ambiguous" in error
    assert "open" in hospital.run_command("administrator", "site", "status")


def test_withdrawal_spares_other_tasks_and_outlasts_a_resubmission(hospital):
    hospital.site.pause()
    hospital.start_box("withdrawn")
    hospital.submit_task("unwanted")
    hospital.site.withdraw_from_task("unwanted")
    hospital.researcher.cancel_task("unwanted")
    hospital.researcher.delete_task("unwanted")
    hospital.submit_task("unwanted")
    hospital.submit_task("accepted", max_versions=3)
    hospital.site.resume()
    hospital.wait_for_task("accepted")

    tasks = [(x.spec.name, x.is_withdrawn, x.lease_count) for x in hospital.site.list_tasks()]
    assert tasks == [("accepted", False, 3), ("unwanted", True, 0)]


def test_record_survives_deletion(hospital):
    start_time = time.time()
    hospital.start_box("recorded")
    for factor in (2, 3):
        hospital.submit_task("repeated", config={"factor": factor}, max_versions=factor)
        hospital.wait_for_task("repeated")
        hospital.researcher.delete_task("repeated")

    tasks = hospital.site.list_tasks()
    assert [(x.status, x.spec.config, x.spec.trainer, x.update_count) for x in tasks] == [
        ("deleted", {"factor": factor}, "trainer", factor) for factor in (2, 3)
    ]
    assert start_time - 5 < tasks[0].first_wall_time < tasks[1].last_wall_time < time.time() + 5
    assert "factor=3" in hospital.run_command("administrator", "site", "tasks")
    assert hospital.administrator.list_sites()[0].update_counts == {"repeated": 5}


def test_administrator_finds_an_offline_box_and_reinstates_a_revoked_one(hospital):
    hospital.start_box("kept")
    hospital.start_box("lost").terminate()
    wait_until(lambda: not get_box(hospital, "lost").is_online)

    output = hospital.run_command("administrator", "site", "boxes", "--offline")
    table, versions = output.split("\n\n")
    assert [line.split()[:2] for line in table.splitlines()[1:]] == [["lost", "offline"]]
    assert versions.startswith("Versions: 1 ")

    hospital.run_command("administrator", "revocation", "add", "box", "kept")
    wait_until(lambda: not get_box(hospital, "kept").is_online)
    assert get_box(hospital, "kept").is_revoked
    hospital.run_command("administrator", "revocation", "remove", "box", "kept")
    wait_until(lambda: get_box(hospital, "kept").is_online)


def test_agent_follows_its_policy_without_a_restart(hospital):
    datasets = {"data": {"path": "samples.txt"}, "late": {"path": "mounted-later"}}
    agent = hospital.start_box("reloaded")
    hospital.submit_task("hanging", config={"mode": "hang"})
    hospital.submit_task("waiting", dataset="late")
    wait_until(lambda: get_box(hospital, "reloaded").running_tasks == ["hanging"])

    path = hospital.write_policy("reloaded", datasets=datasets)
    wait_until(lambda: "datasets.late is not offered" in path.with_name("agent.log").read_text())
    path.with_name("mounted-later").touch()
    hospital.wait_for_task("waiting")
    path.write_text("tenants = [")
    wait_until(lambda: get_box(hospital, "reloaded").datasets == ())
    (record,) = [task for task in hospital.site.list_tasks() if task.spec.name == "hanging"]
    assert (record.lease_count, get_box(hospital, "reloaded").running_tasks) == (1, ["hanging"])

    hospital.write_policy("reloaded", datasets=datasets, tenants=["other"])
    wait_until(lambda: get_box(hospital, "reloaded").datasets == ("data", "late"))
    wait_until(lambda: get_box(hospital, "reloaded").running_tasks == [])
    assert agent.poll() is None
