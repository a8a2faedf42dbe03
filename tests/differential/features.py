"""The features whose pairs the test covers.

To add one, give it a level in FACTORS: how it changes a Case, and how a record shows that it
occurred. If it changes a result, also add its documented formula to reference.py.
"""

import copy
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

from differential.comparison import list_differences
from differential.record import RunRecord
from differential.run import Case
from differential.workload import ARRAY_SHAPES, BOX_NAMES, SITES
from lomara.client import Client
from lomara.deployment.local import LocalCluster

MEMBER_NAMES = ("first", "second")
FROZEN_NAMES = ["bias", "norm.running_mean", "head.count"]
FAMILY_KEYS = {"merge_family": "family", "merge_size": 2, "head_tensors": ["head.*"]}


class Feature:
    def __init__(self, has_occurred: Callable[[RunRecord], bool], **changes: Any) -> None:
        """Each of `changes` replaces a field of a Case, or extends it if that is a dictionary."""
        self.has_occurred = has_occurred
        self._changes = changes

    def apply_changes(self, case: Case) -> None:
        for name, value in self._changes.items():
            setattr(case, name, getattr(case, name) | value if isinstance(value, dict) else value)


def require_effect(key: str, other_value: object) -> Callable[[RunRecord], bool]:
    """A task key has had an effect if another value of it no longer explains the record."""

    def has_effect(record: RunRecord) -> bool:
        changed = copy.deepcopy(record)
        for task in changed.tasks.values():
            table = task.spec["optimizer"] if key.startswith("optimizer.") else task.spec
            table[key.removeprefix("optimizer.")] = other_value
        return bool(list_differences(changed))

    return has_effect


def require_rounding(is_expected: bool) -> Callable[[RunRecord], bool]:
    """Whether the updates are rounded as is_expected says. With a small min_sum_size, none is."""

    def has_expected_rounding(record: RunRecord) -> bool:
        if is_expected and not record.has_small_sums:
            return require_effect("encoding", "native")(record)
        return require_effect("encoding", "bfloat16")(replace(record, has_small_sums=False))

    return has_expected_rounding


def has_mixed_staleness(record: RunRecord) -> bool:
    manifests = (version.manifest for version in record.list_versions())
    return any(len({update["staleness"] for update in x["updates"]}) > 1 for x in manifests)


def has_early_complete_rounds(record: RunRecord) -> bool:
    """Without the key, each round would take its round_seconds."""
    task = next(iter(record.tasks.values()))
    seconds = task.versions[-1].info["publish_time"] - task.versions[0].info["publish_time"]
    return seconds < 2 * task.spec["round_seconds"]


def count_lease_members(record: RunRecord) -> set[int]:
    return {len(record.list_lease_tasks(update["lease"])) for update in record.list_updates()}


def has_only_whole_site_sums(record: RunRecord) -> bool:
    return set(map(frozenset, record.gateway_sums)) <= set(map(frozenset, SITES.values()))


def has_gateway_sum(record: RunRecord) -> bool:
    return any(len(boxes) > 1 for boxes in record.gateway_sums)


def count_evaluated_versions(record: RunRecord) -> int:
    return len({x.info["number"] for x in record.list_versions() if x.info["evaluation_count"]})


def count_leaders(record: RunRecord) -> int:
    return len({version.info["node"] for version in record.list_versions()})


def split_family(_: LocalCluster, client: Client) -> None:
    client.split_family("family", [[name] for name in MEMBER_NAMES])


def kill_leader(cluster: LocalCluster, client: Client) -> None:
    cluster.kill_nodes([client.get_status().leader])


def move_site(_: LocalCluster, client: Client) -> None:
    client.admin.set_site_cell("south", 1)


FACTORS = {
    "encoding": {
        "native": Feature(require_rounding(False)),
        "bfloat16": Feature(require_rounding(True), keys={"encoding": "bfloat16"}),
        "int8": Feature(require_rounding(True), keys={"encoding": "int8"}),
        "quantized": Feature(
            require_effect("encoding", "native"),
            keys={"encoding": "quantized", "bits_per_parameter": 16},
        ),
    },
    "optimizer": {
        "fedavg": Feature(require_effect("optimizer.name", "fedavgm")),
        "fedavgm": Feature(
            require_effect("optimizer.name", "fedavg"), optimizer={"name": "fedavgm"}
        ),
        "learning_rate": Feature(
            require_effect("optimizer.learning_rate", 1.0),
            optimizer={"name": "fedavgm", "learning_rate": 0.5},
        ),
        "fedadam": Feature(
            require_effect("optimizer.name", "fedavg"), optimizer={"name": "fedadam"}
        ),
    },
    "staleness": {
        "fresh": Feature(lambda record: not any(x["staleness"] for x in record.list_updates())),
        "complete": Feature(has_early_complete_rounds, keys={"target_updates": "all"}),
        # The late site is too small for a round of its own.
        "stale": Feature(
            has_mixed_staleness,
            keys={"max_staleness": 3, "min_updates": len(SITES["north"])},
            site_lags={"south": 2},
        ),
    },
    "merging": {
        "single": Feature(lambda record: count_lease_members(record) == {1}),
        "merged": Feature(
            lambda record: 2 in count_lease_members(record),
            task_names=MEMBER_NAMES,
            keys=FAMILY_KEYS,
        ),
        "split": Feature(
            lambda record: count_lease_members(record) == {1, 2},
            task_names=MEMBER_NAMES,
            keys=FAMILY_KEYS,
            # While only some of a site's boxes have a lease, a split delays their min_sum_size sum.
            training_events={2: split_family},
        ),
    },
    "gateways": {
        "direct": Feature(lambda record: not record.gateway_sums),
        "gateway": Feature(has_gateway_sum, gateway_policies={site: {} for site in SITES}),
        "min_sum_size": Feature(
            lambda record: has_gateway_sum(record) and has_only_whole_site_sums(record),
            gateway_policies={site: {"min_sum_size": len(boxes)} for site, boxes in SITES.items()},
        ),
    },
    "evaluation": {
        "unevaluated": Feature(lambda record: count_evaluated_versions(record) == 0),
        "evaluated": Feature(
            lambda record: count_evaluated_versions(record) > 1,
            keys={"evaluation_box_count": len(BOX_NAMES), "arrays": ARRAY_SHAPES},
        ),
    },
    "failover": {
        "no_fault": Feature(lambda _: True),  # A loaded machine may still cause an election.
        "failover": Feature(
            lambda record: count_leaders(record) > 1, upload_events={3: kill_leader}
        ),
    },
    "frozen_tensors": {
        "trainable": Feature(require_effect("frozen_tensors", FROZEN_NAMES)),
        "frozen": Feature(
            require_effect("frozen_tensors", []), keys={"frozen_tensors": FROZEN_NAMES}
        ),
    },
    "cells": {
        "one_cell": Feature(lambda record: set(record.site_cells.values()) == {0}),
        "two_cells": Feature(
            lambda record: set(record.site_cells.values()) == {0, 1}, cell_count=2
        ),
        "moved_site": Feature(
            lambda record: set(record.site_cells.values()) == {1},
            cell_count=2,
            upload_events={1: move_site},
        ),
    },
    "sites": {
        "all_sites": Feature(
            lambda record: all("sites" not in x.spec for x in record.tasks.values())
        ),
        "held_out": Feature(
            lambda record: all("sites" in x.spec for x in record.tasks.values()),
            has_held_out_site=True,
        ),
    },
    "work": {
        "nominal": Feature(require_effect("max_work_fraction", 3)),
        "elastic": Feature(
            require_effect("max_work_fraction", 1),
            keys={"min_work_fraction": 0.5, "max_work_fraction": 3},
        ),
    },
    "local_tensors": {
        "shared": Feature(lambda record: not record.local_values),
        "personal": Feature(
            lambda record: len(record.local_values) == len(BOX_NAMES) or "second" in record.tasks,
            has_local_tensors=True,
        ),
    },
    "fork": {
        "unforked": Feature(lambda record: "fork" not in record.tasks),
        "forked": Feature(lambda record: len(record.tasks["fork"].versions) > 1, fork_version=6),
    },
    "transfers": {
        # Gateways serve no statistics.
        "inline": Feature(lambda record: bool(record.inline_upload_count or record.gateway_sums)),
        "requests": Feature(lambda record: not record.inline_upload_count, declares_inline=False),
    },
    "resources": {
        "unreserved": Feature(lambda record: record.device_counts == {0}),
        "reserved": Feature(
            lambda record: record.device_counts == {1},
            keys={"memory_mb": 400, "gpus": 1},
            capacity={"memory_mb": 800, "gpus": [3, 5]},
        ),
    },
    "sample_limit": {
        "uncapped": Feature(require_effect("max_sample_count", 50)),
        "capped": Feature(require_effect("max_sample_count", 1000), keys={"max_sample_count": 50}),
    },
}


def create_case(levels: Mapping[str, str], seed: int, **settings: Any) -> Case:
    """`levels` is by factor."""
    case = Case(seed, **settings)
    for factor, level in levels.items():
        FACTORS[factor][level].apply_changes(case)
    return case


def list_absent_features(levels: Mapping[str, str], record: RunRecord) -> list[str]:
    return [level for x, level in levels.items() if not FACTORS[x][level].has_occurred(record)]
