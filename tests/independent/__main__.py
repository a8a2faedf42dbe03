"""The long check: `PYTHONPATH=tests python -m independent [SCENARIO...]`."""

import argparse
import json
import logging
import random
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from independent import agents
from independent.box_client import BEHAVIOUR_WEIGHTS
from independent.checker import compute_worst_shares, count_resumptions, find_violations
from independent.faults import AGGREGATION_BREAKPOINTS
from independent.gateways import SitePlan
from independent.record import Json, Record
from independent.scenario import (
    FULL_CAPACITY,
    Scenario,
    create_agent_specs,
    create_family_specs,
    create_learning_specs,
    create_resumption_scenario,
    create_spec,
    run_scenario,
)

NODE_ACTIONS = ("kill", "pause", "partition", "wipe", "rollback")
FAULTS = [
    *((action, target) for action in NODE_ACTIONS for target in ("minority", "follower")),
    ("partition_inbound", "leader"),
    ("partition_outbound", "leader"),
    ("full_disk", "minority"),
    ("slow_disk", "minority"),
    ("clock_forward", "leader"),
    ("clock_backward", "leader"),
    ("kill", "all"),
    ("pause", "all"),
]
AGGREGATION_FAULTS = [
    (action, target)
    for action in ("kill", "pause", "short_pause", "wipe", "partition_inbound")
    for target in AGGREGATION_BREAKPOINTS
]
PARTIAL_FAULTS = [
    (action, target)
    for action in ("stalled_disk", "stalled_reads", "cut_link", "cut_aggregator_links")
    for target in ("aggregator", "leader")
]
OPERATOR_FAULTS = [
    *((action, "rejoining") for action in ("kill", "pause", "partition")),
    *((action, "leader") for action in NODE_ACTIONS),
    *(("resubmit", task) for task in ("adam", "momentum", "unbounded", "private")),
    *(("change", task) for task in ("adam", "momentum", "momentum", "momentum")),
    ("kill", "all"),
]
GATEWAY_FAULTS = [
    *((action, target) for action in NODE_ACTIONS for target in ("gateway", "gateways", "leader")),
    ("partition_inbound", "gateway"),
    ("partition_outbound", "gateway"),
    ("full_disk", "gateway"),
    ("resubmit", "adam"),
    ("change", "momentum"),
    ("kill", "all"),
]
# What keeps a coordinator absent, and what then happens to each of the others in turn.
REPAIR_ACTIONS = ("kill kill", "partition old_rollback", "pause wipe", "wipe rollback")
ZONE_FAULTS = [
    (action, target)
    for action in ("wipe", "wipe", "rollback", "partition", "pause")
    for target in ("leader_zone", "follower_zone")
]
CELL_FAULTS = [
    *((action, target) for action in NODE_ACTIONS for target in ("leader", "cell_leader")),
    *((action, cell) for action in ("kill_leader", "pause_leader") for cell in "012"),
    *(("move", site) for site in ("north", "site1", "site2", "north")),
    ("cut_from_root", "1"),
    ("cut_from_root", "2"),
    ("partition_inbound", "cell_leader"),
    ("partition_outbound", "cell_leader"),
    ("resubmit", "adam"),
    ("change", "momentum"),
    ("kill", "all"),
]
RESUMPTION_FAULTS = [
    *((action, "all") for action in ("kill", "power_loss")),
    *((action, "leader") for action in ("kill", "power_loss", "rollback", "wipe", "pause")),
    *((action, "gateways") for action in ("kill", "power_loss")),
    ("rolling_restart", ""),
]
SITE_FAULTS = [fault for fault in GATEWAY_FAULTS if fault[0] not in ("resubmit", "change")]
CONGESTED_GATEWAY = {"memory_budget_mb": 5, "link_bytes_per_second": 1e6}
# A restore ends the private task, so it comes last.
RESTORES = [("restore", ""), ("kill", "leader"), ("restore", "")]


def create_scenarios(seed: int) -> dict[str, Scenario]:
    # Corruption comes last: until a scrub finds it, a second disk fault exceeds the fault model.
    faults = [*random.Random(seed).sample(FAULTS, len(FAULTS)), ("corrupt", "minority")]

    def shuffle_faults(faults: list[tuple[str, str]]) -> list[tuple[str, str]]:
        return random.Random(seed).sample(faults, len(faults))

    learning = {
        "specs": [*create_learning_specs(), *create_family_specs(1.0)],
        "capacity": FULL_CAPACITY,
        "behaviour_weights": BEHAVIOUR_WEIGHTS | {"after_revoke": 30},
        "seed": seed,
    }
    return {
        "operations": Scenario([*shuffle_faults(OPERATOR_FAULTS), *RESTORES], **learning),
        # A round has one commit only if all of its leases upload, so few boxes misbehave.
        "short_rounds": Scenario(
            [*shuffle_faults(OPERATOR_FAULTS), *RESTORES],
            box_count=5,
            specs=[
                spec | {"target_updates": "all", "max_staleness": 0, "round_seconds": 4}
                for spec in create_learning_specs()
            ],
            capacity=FULL_CAPACITY,
            behaviour_weights=BEHAVIOUR_WEIGHTS | {"normal": 300, "after_revoke": 30},
            seed=seed,
        ),
        # The faults outlast the updates that were in progress, and the timeout of a disk call.
        "partial": Scenario(
            shuffle_faults(PARTIAL_FAULTS),
            fault_seconds=(17.0, 20.0),
            aggregator_count=3,
            has_separate_coordinators=True,
            memory_budget_mb=2,
            min_element_count=250_000,
            box_count=6,
            specs=[
                create_spec("buffered", "radiology", 2.0),
                create_spec("synchronous", "pathology", 1.5, max_staleness=0, round_seconds=4),
            ],
            seed=seed,
        ),
        "rejoin": Scenario(
            [
                ("interrupt_rejoin", action)
                for action in ("kill", "pause", "full_disk", "partition")
            ],
            coordinator_count=5,
            **learning,
        ),
        "repair": Scenario([("repair", actions) for actions in REPAIR_ACTIONS], **learning),
        "gateways": Scenario(
            [*shuffle_faults(GATEWAY_FAULTS), *RESTORES],
            box_count=6,
            gateways={"east": SitePlan(8), "west": SitePlan(12, min_sum_size=3)},
            **learning,
        ),
        # One sum fills a gateway's memory for sums, and updates are spooled to files. The other
        # sums wait for the slow link, in the order of their deadlines, and grow meanwhile.
        "congestion": Scenario(
            shuffle_faults(SITE_FAULTS),
            box_count=6,
            gateways={
                "east": SitePlan(8, **CONGESTED_GATEWAY),
                "west": SitePlan(16, min_sum_size=3, **CONGESTED_GATEWAY),
            },
            min_element_count=250_000,
            specs=[
                create_spec("native", "radiology", 2.0, min_updates=6, round_seconds=4),
                create_spec("int8", "radiology", 1.0, encoding="int8", round_seconds=3),
                create_spec("synchronous", "pathology", 1.0, max_staleness=0, round_seconds=6),
                create_spec(
                    "unbounded", "pathology", 2.0, max_update_norm=None, max_sample_count=None
                ),
            ],
            capacity=FULL_CAPACITY,
            behaviour_weights=learning["behaviour_weights"],
            seed=seed,
        ),
        "agents": Scenario(
            shuffle_faults(SITE_FAULTS),
            box_count=0,
            gateways={"east": SitePlan(0), "west": SitePlan(0, min_sum_size=2)},
            agents={"north": 3, "east": 3, "west": 3},
            specs=create_agent_specs(),
            seed=seed,
        ),
        # Each resubmission is an arrival among leases that outlast its first rounds.
        "suspension": Scenario(
            [
                fault
                for action in NODE_ACTIONS
                for fault in (("resubmit", "short"), (action, "leader"))
            ],
            specs=[
                create_spec("long", "radiology", 25, compute_units=2.0, round_seconds=15),
                create_spec("short", "pathology", 2, weight=4.0),
            ],
            capacity=FULL_CAPACITY,
            seed=seed,
        ),
        "zones": Scenario(
            [
                ("relabel", "node0=a node1=b node2=c node3=a node4=b node5=c"),
                *shuffle_faults(ZONE_FAULTS),
                ("restore", ""),
                ("wipe", "leader_zone"),
            ],
            aggregator_count=6,
            box_count=6,
            gateways={"east": SitePlan(8, gateway_count=1)},
            **learning,
        ),
        "uneven_zones": Scenario(
            shuffle_faults(ZONE_FAULTS),
            coordinator_count=5,
            aggregator_count=7,
            zones="aaaabbc",
            behaviour_weights=BEHAVIOUR_WEIGHTS | {"any_worker": 30},
            seed=seed,
        ),
        "cells": Scenario(
            [*shuffle_faults(CELL_FAULTS), *RESTORES],
            cell_count=3,
            box_count=4,
            other_box_count=4,
            **learning,
        ),
        "cell_gateways": Scenario(
            [*shuffle_faults([*GATEWAY_FAULTS, ("move", "west"), ("move", "east")]), *RESTORES],
            cell_count=2,
            box_count=3,
            other_box_count=3,
            gateways={"west": SitePlan(9, min_sum_size=3), "east": SitePlan(4, gateway_count=1)},
            **learning,
        ),
        "resumption": create_resumption_scenario(
            shuffle_faults(RESUMPTION_FAULTS),
            gateways={"east": SitePlan(6), "west": SitePlan(9, min_sum_size=2)},
            seed=seed,
        ),
        "resumption_from_files": create_resumption_scenario(
            shuffle_faults([x for x in RESUMPTION_FAULTS if x[1] != "gateways"]),
            memory_budget_mb=2,
            seed=seed,
        ),
        "three": Scenario(faults, coordinator_count=3, seed=seed),
        "five": Scenario(faults, coordinator_count=5, seed=seed),
        # On three nodes, the reducer has a copy of every sum and adds them alone.
        "aggregation": Scenario(
            shuffle_faults(AGGREGATION_FAULTS),
            fault_seconds=(0.0, 1.0),
            aggregator_count=7,
            box_count=16,
            min_element_count=1_000_000,
            specs=[
                *create_family_specs(2.0, min_updates=5),
                create_spec("buffered", "radiology", 2.0, min_updates=8),
                create_spec("synchronous", "pathology", 2.0, max_staleness=0, round_seconds=3),
            ],
            behaviour_weights=BEHAVIOUR_WEIGHTS | {"normal": 10, "any_worker": 50},
            seed=seed,
        ),
        # Longer than one 600 s window, in real time, with a leader fault every two minutes.
        "share": Scenario(
            [(action, "leader") for action in NODE_ACTIONS],
            min_interval_seconds=120,
            box_count=40,
            specs=[
                create_spec("heavy", "radiology", 20, weight=2.0, round_seconds=10),
                create_spec("light", "radiology", 30, round_seconds=20),
                create_spec("short", "pathology", 10, round_seconds=8),
                create_spec("long", "pathology", 40, round_seconds=30),
            ],
            behaviour_weights={"normal": 8, "duplicate": 1, "lost_answer": 1},
            seed=seed,
        ),
    }


def summarize_record(record: Record) -> Json:
    leases = record.leases.values()
    return {
        "seconds": round(record.end_time - record.start_time),
        "fault_count": len(record.faults),
        "lease_outcomes": Counter(lease.outcome for lease in leases),
        "receipt_count": sum(lease.receipt_time is not None for lease in leases),
        "answers": Counter(answer for lease in leases for _, answer in lease.answers),
        "agent_answers": Counter(answer for _, answer in record.agent_answers),
        "suspension_count": sum(not mbps for lease in leases for _, mbps in lease.slices),
        "slice_change_count": sum(len(lease.slices) for lease in leases),
        "faulty_update_count": sum(lease.is_faulty and bool(lease.answers) for lease in leases),
        "resumption_count": count_resumptions(record),
        "sum_count": len(record.sums),
        "site_receipt_counts": Counter(lease.site for lease in leases if lease.receipt_time),
        "read_count": len(record.reads),
        "version_count": sum(len(versions) - 1 for versions in record.versions.values()),
        "one_commit_version_count": sum(
            version.info["publish_time"] == version.info["due_time"]
            for versions in record.versions.values()
            for version in versions[1:]
        ),
        "max_publish_lag_seconds": max(
            round(version.info["publish_time"] - version.info["due_time"], 1)
            for versions in record.versions.values()
            for version in versions
        ),
        "worst_shares": compute_worst_shares(record),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"of {[*create_scenarios(1)]}; default: all")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    scenarios = create_scenarios(arguments.seed)
    has_failed = False
    for name in arguments.scenarios or scenarios:
        directory = Path(tempfile.mkdtemp(prefix="lomara-independent-"))
        logging.info("scenario %s in %s, which is kept if the check fails", name, directory)
        record = run_scenario(scenarios[name], directory)
        violations = find_violations(record, agents.CHECKS if scenarios[name].agents else ())
        print(json.dumps({"scenario": name, **summarize_record(record), "violations": violations}))
        has_failed |= bool(violations)
        if not violations:
            shutil.rmtree(directory)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
