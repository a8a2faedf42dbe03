"""The limit on the values of one task's arrays in the replicated state."""

import pytest

from lomara.coordinator.api.withheld_metrics import MAX_STORED_VALUE_COUNT, check_stored_arrays
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.testing.api_cluster import create_spec

SITE_COUNT, VERSION_COUNT, VALUE_COUNT = 40, 1000, 4096


@pytest.mark.parametrize(
    "enrolled_count",
    [SITE_COUNT, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="16.76"))],
)
def test_sites_that_enrol_later_cannot_exceed_the_limit(enrolled_count):
    """Nothing checks a task after its submission, so this check must allow for every site."""
    state = ClusterState(copy_count=2)
    state.enrolled_boxes = {f"box{index}": f"site{index}" for index in range(enrolled_count)}
    keys = {"evaluation_box_count": SITE_COUNT, "retain_versions": VERSION_COUNT}
    spec = create_spec("task", arrays={"scores": (VALUE_COUNT,)}, **keys)
    assert SITE_COUNT * VERSION_COUNT * VALUE_COUNT > MAX_STORED_VALUE_COUNT

    with pytest.raises(LomaraError, match="use fewer bins"):
        check_stored_arrays(state, spec)
