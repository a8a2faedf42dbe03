"""The recomputation allows for float32 rounding at every magnitude, and for little more."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.histories import create_boxes, create_lease, create_task, create_version

from lomara.simulation.models.checker import compute_sketch
from lomara.verification.history import combine_histories
from lomara.verification.recomputation import check_models
from lomara.verification.run import index_history

PARAMETER_COUNT = 500


def sketch_values(values):
    return compute_sketch(values, values[:0])


def list_mismatches(rounds, factor=1):
    """Each round is its deltas. The last round's sum has its first delta `factor` times."""
    events = [*create_boxes(len(rounds[0])), create_task("a")]
    model = np.zeros(PARAMETER_COUNT, np.float32)
    for number, deltas in enumerate(rounds, 1):
        time, lease_ids = 20 * number, [f"box-{index}:{number}" for index in range(len(deltas))]
        for lease_id, delta in zip(lease_ids, deltas, strict=True):
            start, end, _ = create_lease(lease_id, "a", time - 19, time - 9)
            sketch = {"a": sketch_values(delta).tolist()}
            events += [start, replace(end, sample_count=1, sketch=sketch)]
        terms = deltas.copy()
        terms[0] *= factor if number == len(rounds) else 1
        previous, model = model, model + terms.sum(axis=0) / np.float32(len(deltas))
        change = (sketch_values(model) - sketch_values(previous)).tolist()
        weights = [1.0] * len(deltas)
        events.append(create_version("a", number, time, lease_ids, weights=weights, sketch=change))
    return list(check_models(index_history(combine_histories([events]))))


def create_rounds(scales, seed=0):
    generator = np.random.default_rng(seed)
    return [generator.normal(0, x, (3, PARAMETER_COUNT)).astype(np.float32) for x in scales]


@pytest.mark.parametrize("scale", [1, 1e3, 1e6])
def test_small_steps_after_a_large_one_match(scale):
    assert list_mismatches(create_rounds([scale, *[0.01] * 20])) == []


def test_large_updates_that_cancel_match_although_a_projection_is_zero():
    ((first, second, third),) = create_rounds([1e4])
    projection = np.array([sketch_values(row)[0] for row in np.eye(PARAMETER_COUNT)])
    first, second = (
        x - projection * (projection @ x) / (projection @ projection) for x in (first, second)
    )
    deltas = np.array([first, second, third * 1e-6 - first - second], np.float32)

    assert list_mismatches([deltas]) == []


@pytest.mark.parametrize(("model_scale", "step_scale"), [(1, 3e-5), (1e3, 0.01)])
def test_omitted_small_update_is_reported(model_scale, step_scale):
    (mismatch,) = list_mismatches(create_rounds([model_scale, step_scale]), factor=0)

    assert "version 2 is wrong" in mismatch


@pytest.mark.parametrize("factor", [0, 2, 1.1], ids=["omitted", "doubled", "misweighted"])
@pytest.mark.parametrize("model_scale", [1e2, 1e4, 1e6])
def test_wrong_term_is_reported_in_a_large_model(model_scale, factor):
    for seed in range(10):
        rounds = create_rounds([model_scale, model_scale / 1000], seed)

        (mismatch,) = list_mismatches(rounds, factor)

        assert "version 2 is wrong" in mismatch
