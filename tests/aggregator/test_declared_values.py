"""The scalars that an upload's header may declare."""

from types import SimpleNamespace

import pytest

from lomara.aggregator.uploads import check_declared_values
from lomara.protocol.errors import LomaraError
from lomara.transport.messages import Upload


def test_merged_update_may_have_the_marker_of_any_scalar_of_its_ticket():
    ticket = SimpleNamespace(train=True, tasks=("x", "y"), scalars=("recall",))
    check_declared_values(ticket, Upload("", 1, "", 1, {"y": {"not_finite.recall": 1.0}}))

    with pytest.raises(LomaraError, match="undeclared scalar"):
        check_declared_values(ticket, Upload("", 1, "", 1, {"y": {"not_finite.other": 1.0}}))
