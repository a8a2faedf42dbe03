"""Open bugs in the fix of 7.71."""

import pytest
from core.test_min_sum_size import Site, send_release

from lomara.gateway.privacy import SumGroups, pool_updates
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol import link


def store_updates(site, norms_by_box):
    updates = [link.Update(site.grant(box), 10, 10, x, {}) for box, x in norms_by_box.items()]
    for update in updates:
        send_release(site, update.lease, "uploaded")
    origin = link.SumOrigin(site.get_job().model_id, site.get_job().task_ids)
    site.report(link.SumStored(site.create_blob(), pool_updates(updates), origin))


def count_pair_sums(site, norms, sample_count=10):
    pairs = zip(site.hold_updates("ab"), norms, strict=True)
    updates = [link.Update(lease, sample_count, sample_count, x, {}) for lease, x in pairs]
    (deadline,) = create_round_deadlines(site.state).deadlines.values()
    return len(SumGroups(2).partition(updates, 100, deadline.norm_limits))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.94")
def test_pooled_norm_does_not_raise_the_limit_of_its_own_pair():
    site = Site(2, "abcd")
    site.submit(min_updates=4)
    store_updates(site, {"c": 1.0, "d": 1.0})
    store_updates(site, {"a": 25.0, "b": 1.0})
    site.advance(60)
    site.publish()

    assert count_pair_sums(site, [200.0, 1.0]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.95")
def test_pair_with_a_norm_in_proportion_to_its_samples_leaves_the_gateway():
    site = Site(2, "abcd")
    site.submit(min_updates=4)
    store_updates(site, {"c": 1.0, "d": 1.0})

    assert count_pair_sums(site, [20.0, 0.5], sample_count=200) == 1
