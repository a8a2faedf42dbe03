"""The short form of the independent check, and proof that each of its checks can fail."""

import ast
import copy
from pathlib import Path

import pytest

from independent import checker
from independent.record import Fault, Lease, Read, Record
from independent.scenario import Scenario, run_scenario

FAULTS = [("partition", "leader"), ("wipe", "leader"), ("kill", "all")]


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Record:
    scenario = Scenario(FAULTS, fault_seconds=(1.0, 2.0), box_count=8)
    return run_scenario(scenario, tmp_path_factory.mktemp("cluster"))


def get_published_lease(record: Record) -> Lease:
    return record.leases[record.versions["buffered"][1].manifest["updates"][0]["lease"]]


def lose_update(record: Record) -> None:
    record.versions["buffered"][1].manifest["updates"].pop()


def count_update_twice(record: Record) -> None:
    record.pending["buffered"].append(get_published_lease(record).grant["lease"])


def reject_acknowledged_update(record: Record) -> None:
    get_published_lease(record).answers.append((record.end_time, "lease_ended"))


def reject_acknowledged_update_after_failures(record: Record) -> None:
    lease = get_published_lease(record)
    lease.answers.append((record.end_time, "not_found"))
    later = copy.copy(lease)
    later.grant, later.answers = lease.grant | {"lease": f"{lease.box}:100000"}, []
    record.leases[later.grant["lease"]] = later


def forget_recent_receipt(record: Record) -> None:
    acknowledged = [lease for lease in record.leases.values() if lease.receipt_time]
    max(acknowledged, key=lambda lease: lease.start_time).is_forgotten = True


def reject_published_update(record: Record) -> None:
    get_published_lease(record).answers = [(record.end_time, "not_found")]


def replace_update(record: Record) -> None:
    first, second = record.versions["buffered"][1].manifest["updates"][:2]
    record.leases[first["lease"]].update = record.leases[second["lease"]].update


def postpone_update(record: Record) -> None:
    versions = record.versions["buffered"]
    versions[-1].manifest["updates"].append(versions[1].manifest["updates"].pop())


def change_digest(record: Record) -> None:
    get_published_lease(record).download_digest = "0" * 32


def read_old_version(record: Record) -> None:
    time = record.reads[-1].end_time + 1
    digest = record.versions["buffered"][0].info["digest"]
    record.reads.append(Read("node0", time, time, 1e9, {"buffered": (0, digest)}))


def exceed_capacity(record: Record) -> None:
    record.capacity["slot_count"] = 1


def publish_thin_round(record: Record) -> None:
    del record.versions["buffered"][1].manifest["updates"][2:]


def serve_while_cut_off(record: Record) -> None:
    record.faults.append(Fault("partition", ("node0",), record.start_time, record.end_time))


def idle_for_one_window(record: Record) -> None:
    record.end_time += checker.SHARE_WINDOW_SECONDS


@pytest.mark.slow
def test_promises_hold_through_faults(record: Record) -> None:
    assert checker.find_violations(record) == {}
    assert len(record.versions["thin"]) == 1
    assert record.pending["thin"]
    assert {len(lease.tasks) for lease in record.leases.values() if lease.receipt_time} == {1, 2, 3}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("damage", "check"),
    [
        (lose_update, checker.check_exactly_once),
        (count_update_twice, checker.check_exactly_once),
        (reject_acknowledged_update, checker.check_answers),
        (reject_acknowledged_update_after_failures, checker.check_answers),
        (forget_recent_receipt, checker.check_answers),
        (reject_published_update, checker.check_exactly_once),
        (replace_update, checker.check_tensors),
        (postpone_update, checker.check_inclusion_deadline),
        (change_digest, checker.check_versions),
        (read_old_version, checker.check_linearizability),
        (exceed_capacity, checker.check_capacity),
        (publish_thin_round, checker.check_minimum),
        (serve_while_cut_off, checker.check_minority),
        (idle_for_one_window, checker.check_share),
    ],
)
def test_check_reports_a_damaged_record(record: Record, damage, check) -> None:
    damaged = copy.deepcopy(record)
    damage(damaged)
    assert list(check(damaged))


@pytest.mark.parametrize(
    "name", ["api_client", "arithmetic", "box_client", "bulk_client", "checker", "record"]
)
def test_clients_and_checker_import_nothing_from_the_product(name: str) -> None:
    tree = ast.parse(Path(__file__).with_name(f"{name}.py").read_text())
    imports = [node for node in ast.walk(tree) if isinstance(node, ast.Import | ast.ImportFrom)]
    assert not any("lomara" in ast.unparse(node) for node in imports)
