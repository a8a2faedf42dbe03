"""A member's integer limits and sample-count check are the same merged and apart."""

import msgspec
import numpy as np
import pytest
from core.test_lease_states import plan_orders
from core.test_members import create_family, upload_update
from core.test_state_machine import FAMILY

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    compose_model,
    get_sum_layout,
)
from lomara.aggregation.integers import measure_integer_changes
from lomara.aggregation.sum_validation import validate_sum
from lomara.core import commands
from lomara.gateway.privacy import pool_updates
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import api, link
from lomara.protocol.box import Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    compute_digest,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)

TENSORS = {
    "weight": np.zeros(1, np.float32),
    "table": np.zeros(2, np.int64),
    "head.table": np.zeros(2, np.int64),
    "head.counter": np.array(0),
}


def create_model(tasks):
    members = [Member(task, FAMILY["head_tensors"]) for task in tasks]
    return compose_model([serialize_tensors(TENSORS)] * len(tasks), members)


def add_terms(model, terms, members=()):
    total = memoryview(bytearray(get_sum_layout(parse_layout(model)).size))
    accumulate_terms(total, parse_layout(model), terms, members=members)
    return total


def create_upload(tasks, lease, counts, deltas):
    """Return the Update and its Term. `counts` is by task, and `deltas` by tensor."""
    model, count = create_model(tasks), max(counts.values())
    trained = {name: np.asarray(x + deltas.get(name, 0)) for name, x in view_tensors(model).items()}
    data = encode_update(model, trained).data
    update = link.Update(lease, count, count, 0.0, {})
    update.integer_changes = measure_integer_changes(data, parse_layout(model), tasks)
    update.members = {x: link.MemberWeight(n, n) for x, n in counts.items() if n != count} or None
    return update, Term(data, count, (), update.head_weights)


def run_round(scenario, uploads, *, is_pooled=False, is_split=False):
    """Return the first element of each tensor's change in the job of y, and y's manifest."""
    tasks, totals = scenario.get_job("y").tasks, {}
    pairs = [
        create_upload(tasks, scenario.grant(box, "y"), *upload)
        for box, upload in zip("abc", uploads, strict=False)
    ]
    for group in [pairs] if is_pooled else [[pair] for pair in pairs]:
        updates, terms = map(list, zip(*group, strict=True))
        updates, blob = pool_updates(updates) if is_pooled else updates, scenario.create_blob()
        total = totals[blob.id] = add_terms(create_model(tasks), terms)
        validate_sum(total, parse_layout(create_model(tasks)), compute_digest(total), updates)
        for update in updates:
            scenario.report(link.BoxSent(Release(update.lease, "uploaded")))
        scenario.report(link.SumStored(blob, updates))
    if is_split:
        scenario.apply(commands.SplitJob([["x"], ["y"]]))
        scenario.compose("y")
    scenario.advance(60)
    assert decode_snapshot(encode_snapshot(scenario.state, b""))[0] == scenario.state
    job = scenario.get_job("y")
    order = next(item for item in plan_orders(scenario) if item.inputs.job == job.name)
    terms = [Term(totals[x.blob.id], x.scale, x.members) for x in order.inputs.sums]
    result = aggregate_round(
        create_model(job.tasks),
        add_terms(create_model(job.tasks), terms, job.members),
        order.total_weight,
        members=job.members,
        integer_limits=order.integer_limits,
        head_rules=order.head_rules,
    )
    report = scenario.create_aggregation_report("y")
    report.has_head_rules = True
    scenario.report(report)
    manifest = msgspec.json.decode((order.manifest, *order.other_manifests)[-1], type=api.Manifest)
    return {name: x.flat[0] for name, x in view_tensors(result.model).items()}, manifest


@pytest.mark.parametrize("keys", [{}, {"is_split": True}, {"is_pooled": True}], ids=str)
@pytest.mark.parametrize(
    ("name", "counts", "deltas", "other_delta", "expected"),
    [
        ("head.table", (10, 10, 10), (0, 0, 900), 5, 0),
        ("head.counter", (10, 10, 10), (1, 1, 90_000), 10**4, 1),
        ("head.counter", (1, 1, 5000), (1, 1, 5000), 1, 4998),
        ("head.table", (0, 0, 10), (0, 0, 30), 0, 30),
    ],
    ids=["constant_table", "faulty_counter", "large_box", "only_box_with_samples"],
)
def test_head_has_the_same_integers_merged_and_apart(
    name, counts, deltas, other_delta, expected, keys
):
    pairs = list(zip(counts, deltas, strict=True))
    apart = [({"y": count}, {name: delta}) for count, delta in pairs if count]
    merged = [
        ({"x": 5000, "y": count}, {f"x/{name}": other_delta, f"y/{name}": delta})
        for count, delta in pairs
    ]

    changes, _ = run_round(create_family(), merged, **keys)

    assert run_round(create_family("y"), apart)[0][name] == expected
    assert changes[name if "is_split" in keys else f"y/{name}"] == expected


def test_head_neither_exposes_the_trunk_nor_shares_its_limit():
    uploads = [({"x": 10, "y": 10}, {"y/head.table": 5, "table": x}) for x in (0, 0, 900)]

    changes, manifest = run_round(create_family(), uploads)

    assert (changes["table"], changes["y/head.table"]) == (0, 5)
    assert manifest.integer_limits.table == 0 < manifest.head_integer_limits.table


def test_sum_is_refused_if_a_head_changes_by_more_than_its_members_declare():
    tasks, counts = ("x", "y"), {"x": 1, "y": 1}
    update, _ = create_upload(tasks, "a:1", counts, {"x/head.table": 5})
    _, term = create_upload(tasks, "a:1", counts, {"y/head.table": 5})
    total = add_terms(model := create_model(tasks), [term])

    with pytest.raises(LomaraError, match=r"y/head\.table"):
        validate_sum(total, parse_layout(model), compute_digest(total), [update])


@pytest.mark.parametrize("is_pooled", [False, True])
@pytest.mark.parametrize(
    ("earlier_deltas", "name", "delta", "expected"),
    [
        ((0, 3, 3), "table", 30, 10),
        ((0, 9000, 9000), "table", 6000, 2000),
        ((0, 3, 3), "table", 10**9, 0),
        ((0, 3, 3), "head.table", 30, 0),
        ((0, 0, 3), "table", 30, 0),
        ((3,), "table", 30, 0),
    ],
)
def test_one_box_may_change_a_table_that_several_have_changed_before(
    earlier_deltas, name, delta, expected, is_pooled
):
    scenario = create_family("y")
    run_round(scenario, [({"y": 10}, {"table": x}) for x in earlier_deltas], is_pooled=is_pooled)
    run_round(scenario, [({"y": 10}, {})] * 3)

    uploads = [({"y": 10}, {name: x}) for x in (0, 0, delta)]

    assert run_round(scenario, uploads, is_pooled=is_pooled)[0][name] == expected


def list_outliers(scenario, counts_by_box):
    """Publish a round with the counts of x and y on each box."""
    for box, counts in zip("abc", counts_by_box, strict=True):
        upload_update(scenario, scenario.grant(box, "x"), max(counts), x=counts[0], y=counts[1])
    scenario.advance(60)
    entries = scenario.get_job("x").sealed_round.entries
    report = scenario.create_aggregation_report("x")
    report.has_head_rules = True
    scenario.report(report)
    return [entry for entry in entries if entry.is_outlier]


@pytest.mark.parametrize(
    ("earlier_counts", "keys", "expected_count"),
    [
        ((10, 10, 10), {}, 1),
        ((10, 10, 10), {"x": {"max_sample_count": 10**7}}, 1),
        ((10, 10, 10), {"y": {"max_sample_count": 10**7}}, 0),
        ((10, 10, 0), {}, 0),
        ((0, 10, 10), {}, 0),
    ],
    ids=["default", "bound_of_x", "own_bound", "first_count", "one_witness"],
)
def test_jump_of_one_members_sample_count_is_judged_by_that_members_counts(
    earlier_counts, keys, expected_count
):
    scenario, counts = create_family(**keys), [(10**6, count) for count in earlier_counts]
    assert not list_outliers(scenario, counts)

    outliers = list_outliers(scenario, [*counts[:2], (10**6, 10**6)])

    assert len(outliers) == expected_count
    assert all(entry.weight < 0.01 for entry in outliers)
    assert not list_outliers(scenario, [*counts[:2], (10**6, 10**6)])
