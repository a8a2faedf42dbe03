"""The metrics of a site with min_sum_size, of which only some boxes set min_boxes."""

import pytest
from support.evaluations import Site
from support.min_boxes import declare_min_boxes

from lomara.core.updates.metrics import compute_means
from lomara.protocol import link


@pytest.mark.parametrize("min_boxes", [1, 3])
def test_report_count_covers_every_box_in_the_site_mean(min_boxes):
    site = Site(2, "abc")
    declare_min_boxes(site, "a", min_boxes)
    site.submit(min_updates=3, evaluation_box_count=3)
    for box, loss in zip("abc", (10, 1, 1), strict=True):
        site.hold_evaluation(box, loss)
    site.deliver_orders()

    version = site.task.versions[0]
    results = [(x.report_count, compute_means(x.means)) for x in version.site_evaluations.values()]
    expected_results = [[(3, {"loss": 4})]] if min_boxes == 1 else [[(3, {"loss": 4})], []]
    assert version.evaluation_count == 3
    assert results in expected_results


@pytest.mark.parametrize(
    ("min_sum_size", "min_boxes", "expected_counts"), [(2, 1, [3]), (2, 3, []), (1, 3, [2])]
)
def test_pooled_training_mean_of_a_box_with_min_boxes_is_omitted(
    min_sum_size, min_boxes, expected_counts
):
    site = Site(min_sum_size, "abc")
    declare_min_boxes(site, "a", min_boxes)
    site.submit(min_updates=3)
    leases = site.hold_updates("abc")
    site.report(link.ReserveMembers("sum", leases, min_sum_size > 1))
    updates = [link.Update(lease, 10, 10, 1.0, {"task": {"loss": 4.0}}) for lease in leases]
    site.report(link.SumStored(site.create_blob(), updates))

    job = site.get_job()
    current = job.sealed_round or job.open_round
    assert len(current.entries) == 3
    sites = current.site_metrics.get("task", {})
    assert [means.report_count for means in sites.values()] == expected_counts
