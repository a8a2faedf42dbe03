"""An earlier release's gateway sends the mean of min_sum_size evaluations under the last lease."""

import pytest
from core.test_evaluations import get_result, send_evaluation
from core.test_min_sum_size import Site

from lomara.core.commands import SetRevoked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.351: the mean names one box")
def test_mean_that_includes_a_revoked_box_does_not_count():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    _, last_lease = map(site.grant, "ab")
    site.apply(SetRevoked("box", "a", True))

    send_evaluation(site, last_lease, (100 + 1) / 2, sample_count=20)

    assert get_result(site.task.versions[0]) == (None, 0)
