"""The packed weights of heads give what each member's own entries would."""

import random

import msgspec
import pytest
from msgspec.structs import replace
from support.cells import Cells
from support.lease_states import plan_orders
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.core.cells.state import Reopening
from lomara.core.jobs.families import JOIN_SECONDS
from lomara.core.rounds.head_weights import (
    HeadWeights,
    append_member_rows,
    create_member_row,
    sort_entries,
)
from lomara.core.rounds.learning_rates import compute_mean_staleness
from lomara.core.rounds.normalization import compute_work_scale
from lomara.core.rounds.reopening import rebuild_round
from lomara.core.rounds.staleness import compute_discount
from lomara.core.state import ManifestEntry, Round
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.manifests import encode_manifests

TASKS = ("x", "y", "z")


def create_random_round(generator):
    """Return a round with entries of both cluster versions, and each task's entries if alone."""
    source, own_entries = Round(1, 0.0), {task: [] for task in TASKS}
    for index in generator.sample(range(100), 30):
        staleness = generator.randrange(3)
        entry = ManifestEntry(f"box{index}:1", 7, staleness, 7 * compute_discount(staleness))
        entry.work_fraction = generator.choice([1.0, generator.uniform(0.5, 3)])
        members = {}
        for task in TASKS:
            own_entry = replace(entry)
            if generator.random() < 0.4:
                count = generator.randrange(2 ** generator.choice([1, 8, 16, 32, 64]))
                weight = generator.choice([float(count), count / 3])
                fraction = generator.choice([None, 1.0, 0.7])
                members[task] = link.MemberWeight(count, weight, fraction)
                own_entry.sample_count, own_entry.weight = count, weight * (entry.weight / 7)
                own_entry.work_fraction = fraction or entry.work_fraction
            own_entries[task].append(own_entry)
        if members:
            entry.undiscounted_weight = 7.0
            if generator.random() < 0.3:
                entry.members = members
            else:
                append_member_rows(source, TASKS, create_member_row(members, TASKS))
        source.entries.append(entry)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(source), type=Round), own_entries


@pytest.mark.parametrize("seed", range(20))
def test_values_are_exactly_those_of_each_members_own_entries(seed):
    source, own_entries = create_random_round(random.Random(seed))

    weights, sorted_source = HeadWeights(source, TASKS), sort_entries(source)

    assert weights.compute_work_scales() == [compute_work_scale(x) for x in own_entries.values()]
    assert weights.compute_mean_staleness() == list(
        map(compute_mean_staleness, own_entries.values())
    )
    leases, totals = HeadWeights(sorted_source, ["z"]).sum_by_key(
        entry.lease for entry in sorted_source.entries
    )
    assert dict(zip(leases, totals["z"], strict=True)) == {
        entry.lease: entry.weight for entry in own_entries["z"]
    }


def store_update(scenario, box, counts):
    lease = scenario.grant(box, "x")
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    members = {task: link.MemberWeight(count, float(count)) for task, count in counts.items()}
    update = link.Update(lease, 1000, 1000.0, 1.0, {}, members=members or None)
    scenario.report(link.SumStored(scenario.create_blob(), [update]))


def read_sample_counts(scenario, task):
    [order] = (x for x in plan_orders(scenario) if x.inputs.job == scenario.get_job(task).name)
    manifest = encode_manifests(order)[scenario.get_job(task).tasks.index(task)]
    updates = msgspec.json.decode(manifest)["updates"]
    assert not any("undiscounted_weight" in x or "members" in x for x in updates)
    return {x["lease"].partition(":")[0]: x["sample_count"] for x in updates}


def test_round_keeps_its_members_counts_through_the_raise_and_a_discarded_sum():
    scenario = Scenario()
    scenario.state.cluster_version = 4
    scenario.join("d")
    for name in "xy":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    store_update(scenario, "a", {"y": 1})
    scenario.state.cluster_version = 5
    for box, counts in (("b", {"y": 2}), ("c", {}), ("d", {"y": 400})):
        store_update(scenario, box, counts)
    job = scenario.get_job("x")

    discarded_ids = (job.open_round.sums[1].blob_id,)
    rebuild_round(scenario.context, job, Reopening(1, discarded_blob_ids=discarded_ids))
    scenario.advance(60)

    assert read_sample_counts(scenario, "y") == {"a": 1, "c": 1000, "d": 400}


@pytest.mark.parametrize("is_split", [False, True])
def test_root_has_the_members_counts_of_every_cell(is_split):
    cells = Cells()
    for name in "xy":
        cells.submit(name, **FAMILY)
    cells.root.compose("x")
    cells.advance(JOIN_SECONDS)
    store_update(cells.root, "a", {})
    store_update(cells.first, "d", {"y": 3})
    store_update(cells.first, "e", {})
    store_update(cells.second, "g", {"x": 5, "y": 700})
    cells.advance(60)
    for cell in (cells.first, cells.second):
        cell.compact_parts()
    if is_split:  # The parts still have the columns of both members.
        cells.root.apply(commands.SplitJob([["x"], ["y"]]))
        cells.root.compose("y")

    cells.exchange()

    assert read_sample_counts(cells.root, "y") == {"a": 1000, "d": 3, "e": 1000, "g": 700}
