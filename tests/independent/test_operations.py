"""The short check of gateways, restores, task changes, optimizers, encodings and privacy."""

import copy

import numpy as np
import pytest
from safetensors.numpy import load, save

from independent import checker
from independent.box_client import BEHAVIOUR_WEIGHTS
from independent.gateways import SitePlan
from independent.record import Lease, Record
from independent.scenario import FULL_CAPACITY, Scenario, create_learning_specs, run_scenario

FAULTS = [("change", "momentum"), ("rollback", "gateway"), ("resubmit", "adam"), ("restore", "")]


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Record:
    scenario = Scenario(
        FAULTS,
        fault_seconds=(1.0, 2.0),
        box_count=5,
        gateways={"west": SitePlan(10, min_sum_size=2)},
        specs=create_learning_specs(),
        capacity=FULL_CAPACITY,
        behaviour_weights=BEHAVIOUR_WEIGHTS | {"after_revoke": 30},
    )
    return run_scenario(scenario, tmp_path_factory.mktemp("cluster"))


def get_published_lease(record: Record, task: str) -> Lease:
    entries = record.versions[task][1].manifest["updates"]
    leases = [record.leases[entry["lease"]] for entry in entries]
    return next(lease for lease in leases if not lease.is_faulty)


def use_other_momentum(record: Record) -> None:
    record.specs["momentum"]["optimizer"]["momentum"] = 0.51


def use_other_decay(record: Record) -> None:
    record.specs["adam"]["optimizer"]["second_moment_decay"] = 0.98


def skip_rounding(record: Record) -> None:
    """A site with a small min_sum_size sends native updates, so this needs another site's."""
    entries = (
        x for version in record.versions["momentum"][1:] for x in version.manifest["updates"]
    )
    leases = (record.leases[entry["lease"]] for entry in entries)
    updates = (lease.update for lease in leases if not lease.is_faulty)
    next(update for update in updates if update.encoding != "native").encoding = "native"


def cap_sample_counts(record: Record) -> None:
    record.specs["unbounded"]["max_sample_count"] = 100


def count_faulty_update(record: Record) -> None:
    get_published_lease(record, "unbounded").is_faulty = True


def add_noise_twice(record: Record) -> None:
    version = record.versions["private"][1]
    tensors, manifest = load(version.model), version.manifest
    deviation = manifest["noise_deviation"] / manifest["total_weight"]
    tensors["weight"] += np.random.default_rng(1).normal(0, deviation, tensors["weight"].shape)
    version.model = save(tensors)


def publish_private_version_after_restore(record: Record) -> None:
    record.restores[0].version_numbers["private"] = 0


def apply_change_early(record: Record) -> None:
    record.changes["momentum"] = [(0, patch) for _, patch in record.changes["momentum"]]


def publish_in_replacement(record: Record) -> None:
    (deleted_task,) = record.deleted_tasks.values()
    record.pending["adam"].append(get_published_lease(record, deleted_task).grant["lease"])


def keep_lost_update(record: Record) -> None:
    (restore,) = record.restores
    leases = record.leases.values()
    lease = next(item for item in leases if item.start_time > restore.backup_end_time)
    record.pending[lease.tasks[0]].append(lease.grant["lease"])


def lose_backed_up_update(record: Record) -> None:
    record.versions["unbounded"][1].manifest["updates"].clear()


def send_overlapping_sums(record: Record) -> None:
    record.sums.append(frozenset().union(*record.sums))


def send_single_update(record: Record) -> None:
    lease_ids = (key for key, lease in record.leases.items() if lease.site == "west")
    record.sums.append(frozenset([next(key for key in lease_ids if not record.leases[key].update)]))


def bypass_gateway(record: Record) -> None:
    record.sums.clear()


def suspend_without_room(record: Record) -> None:
    record.capacity["max_suspended_leases"] = 0
    lease = get_published_lease(record, "adam")
    lease.slices.append((lease.start_time, 0))


def exceed_uplink(record: Record) -> None:
    lease = get_published_lease(record, "adam")
    lease.slices.append((lease.end_time - 0.01, 1.01 * record.capacity["uplink_mbps"]))


@pytest.mark.slow
def test_promises_hold_through_operations(record: Record) -> None:
    assert checker.find_violations(record) == {}
    assert {lease.site for lease in record.leases.values() if lease.receipt_time} == {
        "north",
        "west",
    }


@pytest.mark.slow
@pytest.mark.parametrize(
    ("damage", "check"),
    [
        (use_other_momentum, checker.check_tensors),
        (use_other_decay, checker.check_tensors),
        (skip_rounding, checker.check_tensors),
        (cap_sample_counts, checker.check_tensors),
        (count_faulty_update, checker.check_tensors),
        (add_noise_twice, checker.check_noise),
        (publish_private_version_after_restore, checker.check_noise),
        (apply_change_early, checker.check_configs),
        (publish_in_replacement, checker.check_exactly_once),
        (keep_lost_update, checker.check_exactly_once),
        (lose_backed_up_update, checker.check_exactly_once),
        (send_overlapping_sums, checker.check_sums),
        (send_single_update, checker.check_sums),
        (bypass_gateway, checker.check_sums),
        (suspend_without_room, checker.check_capacity),
        (exceed_uplink, checker.check_capacity),
    ],
)
def test_check_reports_a_damaged_record(record: Record, damage, check) -> None:
    damaged = copy.deepcopy(record)
    damage(damaged)
    assert list(check(damaged))
