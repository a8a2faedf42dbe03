"""The remedies that a task's status gives for its boxes' errors."""

import pytest

from lomara.protocol.error_advice import list_error_advice
from lomara.protocol.tasks import ModelInfo, TaskSpec

SPEC = TaskSpec(
    name="task",
    tenant="tenant",
    dataset="data",
    trainer="trainer",
    train_seconds=1,
    round_seconds=10,
    min_updates=1,
)


@pytest.mark.parametrize("has_declared_order", [False, True])
@pytest.mark.parametrize("error_type", ["ValueError", "evaluate.RuntimeError"])
def test_shape_error_names_the_key_only_without_a_declared_order(error_type, has_declared_order):
    info = ModelInfo(
        update_bytes=8, parameter_count=2, norm=1, has_declared_order=has_declared_order
    )

    advice = list_error_advice([error_type], SPEC, info)

    assert ("`tensor_order`" in advice.get(error_type, "")) is not has_declared_order


@pytest.mark.parametrize(
    ("error_type", "expected_text"),
    [
        ("evaluate.no_evaluation", "evaluation_box_count=0"),
        ("evaluate.timeout", "round_seconds"),
        ("evaluate.no_mean", "gateways"),
    ],
)
def test_failed_evaluation_has_a_remedy(error_type, expected_text):
    advice = list_error_advice([error_type], SPEC, ModelInfo(100, 25, 1.0))
    assert expected_text in advice[error_type]
