"""A gateway's sum moves no part of a model further than its members' updates could."""

import numpy as np
import pytest

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregation.sum_validation import validate_sum
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.link import MemberWeight, Update
from lomara.protocol.tensors import compute_digest, encode_update, parse_layout, serialize_tensors

TENSORS = {name: np.zeros(1, np.float32) for name in ("a/head", "b/head", "trunk")}
TENSORS["b/count"] = np.zeros(1, np.int64)
MODEL = serialize_tensors(TENSORS)
LAYOUT = parse_layout(MODEL)
LIMITS = UpdateLimits(max_update_norm=1.0, integer_change_per_sample=1.0)


def create_term(deltas, weight=1.0, head_weights=None):
    trained = {
        name: (tensor + deltas.get(name, 0)).astype(tensor.dtype)
        for name, tensor in TENSORS.items()
    }
    return Term(encode_update(MODEL, trained).data, weight, (), head_weights)


def check_sum(terms, updates):
    total = memoryview(bytearray(get_sum_layout(LAYOUT).size))
    accumulate_terms(total, LAYOUT, terms)
    validate_sum(total, LAYOUT, compute_digest(total), updates, limits=[LIMITS] * len(updates))


def create_update(weight, **head_weights):
    members = {task: MemberWeight(int(x), x) for task, x in head_weights.items()}
    return Update("box:1", 1000, weight, 1.0, {}, members=members or None)


@pytest.mark.parametrize(
    ("values", "update"),
    [
        ({"b/head": 1.1}, create_update(1000, b=1)),
        ({"b/head": 0.1}, create_update(1000, b=0)),
        ({"trunk": 1.1}, create_update(1, a=1000)),
        ({"b/head": 0.9, "trunk": 900}, create_update(1000, b=1)),
        ({"b/count": 1100}, create_update(1000, b=1)),
        ({"b/count": 1_100_000}, create_update(1000)),
    ],
)
def test_sum_beyond_the_weights_of_one_part_is_refused(values, update):
    with pytest.raises(LomaraError, match="members"):
        check_sum([create_term(values)], [update])


@pytest.mark.parametrize("seed", range(50))
def test_sum_of_updates_at_their_limits_is_accepted(seed):
    generator, terms, updates = np.random.default_rng(seed), [], []
    for _ in range(generator.integers(1, 4)):
        weight, a, b = map(float, generator.choice([1, 7, 1000], 3))
        b *= generator.integers(2)
        direction = generator.random(3) ** 4
        deltas = dict(zip(TENSORS, [*direction / np.linalg.norm(direction), 1000], strict=True))
        terms.append(create_term(deltas, weight, {"a": a, "b": b}))
        updates.append(create_update(weight, a=a, b=b))

    check_sum(terms, updates)
