"""The scalars and sample counts that an upload's header may declare."""

from types import SimpleNamespace

import pytest

from lomara.aggregator.uploads import check_declared_values, create_update
from lomara.protocol.errors import LomaraError
from lomara.transport.messages import Upload


def create_ticket(**fields):
    defaults = {"train": True, "tasks": ("x", "y"), "accepts_fractional_counts": False}
    return SimpleNamespace(**defaults | {"lease": "box:1", "scalars": ()} | fields)


@pytest.mark.parametrize(("count", "member_counts"), [(0.4, None), (3.0, None), (3, {"x": 0.4})])
def test_float_count_needs_a_ticket_that_accepts_it(count, member_counts):
    request = Upload("", 1, "", count, member_sample_counts=member_counts)
    check_declared_values(create_ticket(accepts_fractional_counts=True), request)

    with pytest.raises(LomaraError, match="a sample count is a float"):
        check_declared_values(create_ticket(), request)


@pytest.mark.parametrize(
    ("count", "member_counts", "expected_weights"),
    [(0.4, {"y": 0.3}, [0.4, 0.4, 0.3]), (5.5, None, [5, 5, 5.5]), (9, {"x": 0.5}, [5, 0.5, 8])],
)
def test_gateway_declares_counts_that_give_its_own_weights(count, member_counts, expected_weights):
    ticket = create_ticket(max_sample_count=5, max_sample_counts=(5, 8))
    update = create_update(ticket, Upload("", 1, "", count, member_sample_counts=member_counts), 1)
    declared = Upload("", 1, "", update.exact_sample_count)
    declared.member_sample_counts = update.member_sample_counts

    assert list(map(update.get_member_weight, ["", "x", "y"])) == expected_weights
    assert create_update(ticket, declared, 1) == update


def test_merged_update_may_have_the_marker_of_any_scalar_of_its_ticket():
    ticket = create_ticket(scalars=("recall",))
    check_declared_values(ticket, Upload("", 1, "", 1, {"y": {"not_finite.recall": 1.0}}))

    with pytest.raises(LomaraError, match="undeclared scalar"):
        check_declared_values(ticket, Upload("", 1, "", 1, {"y": {"not_finite.other": 1.0}}))
