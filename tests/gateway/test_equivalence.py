"""Equal uploads give equal versions, whether a gateway sums and pools them or not."""

import random

import numpy as np
import pytest
from core.test_outliers import OutlierScenario

from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.aggregation.integers import measure_integer_changes
from lomara.aggregation.sum_validation import validate_sum
from lomara.aggregator.commit import SumCommitter
from lomara.core.bounds import compute_integer_limits
from lomara.gateway.privacy import SumGroups, pool_updates
from lomara.protocol.link import Update
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import (
    compute_digest,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.values import IntegerChanges

TENSORS = {
    "weight": np.zeros(25, np.float32),
    "step_count": np.array(0),
    "indices": np.arange(4),
    "histogram": np.zeros(4, np.int64),
}
MODEL = serialize_tensors(TENSORS)
LAYOUT = parse_layout(MODEL)
SITE_SIZE = 3


def compute_version(uploads, min_sum_size=None):
    """Each upload is (sample_count, deltas by tensor). min_sum_size=None uses no gateway."""
    scenario, files, updates, totals, verdicts = OutlierScenario(len(uploads)), {}, [], [], []
    for box, (count, deltas) in zip(scenario.boxes, uploads, strict=True):
        lease = scenario.grant(box)
        trained = {name: np.asarray(x + deltas.get(name, 0)) for name, x in TENSORS.items()}
        files[lease], _ = encode_update(MODEL, trained)
        changes = measure_integer_changes(files[lease], LAYOUT)
        norm = float(np.linalg.norm(trained["weight"]))
        updates.append(Update(lease, count, count, norm, {}, None, changes))

    def add_terms(terms):
        total = bytearray(get_sum_layout(LAYOUT).size)
        accumulate_terms(total, LAYOUT, terms)
        return total

    def store_sum(members):
        totals.append(add_terms([Term(files[item.lease], item.weight) for item in members]))
        reported = pool_updates(members) if min_sum_size == SITE_SIZE else members
        validate_sum(totals[-1], LAYOUT, compute_digest(totals[-1]), reported)
        return reported

    groups, batch_size = SumGroups(min_sum_size or 1), SITE_SIZE if min_sum_size else 1
    committer = SumCommitter(
        64, lambda items: groups.partition(items, 64), is_divisible=min_sum_size != SITE_SIZE
    )
    for start in range(0, len(updates), batch_size):
        verdicts += scenario.upload_updates(updates[start:][:batch_size], committer, store_sum)
    scenario.advance(60)
    sealed = scenario.get_job().sealed_round
    blobs = {verdict.blob_id: total for verdict, total in zip(verdicts, totals, strict=True)}
    total = add_terms([Term(blobs[item.blob_id], item.scale) for item in sealed.sums])
    result = aggregate_round(
        MODEL,
        total,
        sealed.total_weight,
        OptimizerSpec(),
        None,
        integer_limits=compute_integer_limits(sealed),
    )
    return view_tensors(result[0])


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("faulty_tensor", [None, "weight", "step_count", "indices"])
def test_gateway_changes_no_tensor(faulty_tensor, seed):
    generator = random.Random(seed)
    counts = [round(10 ** generator.uniform(1, 4)) for _ in range(3 * SITE_SIZE)]
    deltas = [{"weight": generator.uniform(0.1, 0.3), "step_count": x // 10} for x in counts]
    faulty_index, weights = generator.randrange(len(counts)), list(counts)
    if faulty_tensor == "weight":  # A correct, large box of its site has a similar norm.
        large_index = faulty_index + (-1 if faulty_index % SITE_SIZE else 1)
        counts[large_index] = weights[large_index] = 10**6
        counts[faulty_index], weights[faulty_index] = sorted(counts)[4], 0
        deltas[large_index] = {"weight": 100.0, "step_count": 10**5}
        deltas[faulty_index]["weight"] = 150.0
    elif faulty_tensor:
        deltas[faulty_index][faulty_tensor] = 2**32
    uploads = list(zip(counts, deltas, strict=True))

    expected = compute_version(uploads)

    mean = np.average([item["weight"] for item in deltas], weights=weights)
    assert expected["weight"] == pytest.approx(mean, rel=1e-5)
    assert expected["indices"].tolist() == [0, 1, 2, 3]
    # A gateway with min_sum_size cannot separate a member from its sum.
    for min_sum_size in (1,) if faulty_tensor == "weight" else (1, SITE_SIZE):
        for name, tensor in compute_version(uploads, min_sum_size).items():
            np.testing.assert_allclose(tensor, expected[name], rtol=1e-6)


def test_pooled_integer_changes_name_neither_a_value_nor_an_owner_beyond_the_tiers():
    def pool_tables(tables):
        updates = [
            Update(f"box{index}:1", 10, 10, 1.0, {}, None, IntegerChanges(1, table))
            for index, table in enumerate(tables)
        ]
        return [update.integer_changes.table for update in pool_updates(updates)]

    assert pool_tables([3, 90, 7]) == [90] * 3
    assert pool_tables([3, 10**9, 7]) == pool_tables([7, 3, 10**9]) == [10**9, 7, 7]


@pytest.mark.xfail(strict=True, reason="an update reports one change for all of its tables")
def test_constant_table_is_protected_while_training_changes_another():
    uploads = [(10, {"histogram": 5, "indices": change}) for change in (0, 0, 900)]

    assert compute_version(uploads)["indices"].tolist() == [0, 1, 2, 3]


@pytest.mark.xfail(strict=True, reason="a faulty box sends the same update")
def test_correct_change_of_a_table_by_one_box_enters_the_mean():
    uploads = [(10, {"histogram": change}) for change in (0, 0, 30)]

    assert compute_version(uploads)["histogram"].tolist() == [10] * 4


@pytest.mark.xfail(strict=True, reason="min_sum_size forbids dividing the sum")
def test_outlier_in_a_pooled_sum_gets_its_own_verdict():
    uploads = [(100, {"weight": 0.1})] * 6 + [(100, {"weight": step}) for step in (0.5, 0.5, 14)]
    uploads[:0] = [(100, {"weight": 0.1})] * 9

    expected = compute_version(uploads)["weight"]
    assert compute_version(uploads, SITE_SIZE)["weight"] == pytest.approx(expected, rel=1e-3)
