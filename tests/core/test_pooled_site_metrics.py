"""The metrics of a site with min_sum_size, of which only some boxes set min_boxes."""

import pytest
from core.test_min_sum_size import Site
from core.test_raised_min_boxes import declare_min_boxes

from lomara.core.metrics import compute_means

WRONG_COUNT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.385")


@pytest.mark.parametrize("min_boxes", [1, pytest.param(3, marks=WRONG_COUNT)])
def test_report_count_covers_every_box_in_the_site_mean(min_boxes):
    site = Site(2, "abc")
    declare_min_boxes(site, "a", min_boxes)
    site.submit(min_updates=3, evaluation_box_count=3)
    for lease, loss in zip(list(map(site.grant, "abc")), (10, 1, 1), strict=True):
        site.evaluate(lease, loss)
    site.deliver_orders()

    version = site.task.versions[0]
    results = [(x.report_count, compute_means(x.means)) for x in version.site_evaluations.values()]
    expected_results = [[(3, {"loss": 4})]] if min_boxes == 1 else [[(3, {"loss": 4})], []]
    assert version.evaluation_count == 3
    assert results in expected_results
