"""What the leader caches between batches follows the copies of a blob."""

import pytest
from support.leader import MODEL_ID, Leader

from lomara.leadership.repair import SCAN_INTERVAL_SECONDS
from lomara.protocol import link


@pytest.mark.parametrize("loss", [link.CopyLost(MODEL_ID), link.Inventory(1.0, [])])
def test_lost_copy_is_repaired_at_the_next_scan(loss):
    leader = Leader()
    assert leader.collect_orders(link.CopyBlob, 1) == []

    leader.report("a", loss)

    (order,) = leader.collect_orders(link.CopyBlob, SCAN_INTERVAL_SECONDS)
    assert order.blob.nodes == ["b"]


def test_grant_names_the_current_copies_of_the_model():
    leader = Leader()
    leader.join_box("first")
    (first,) = leader.collect_orders(link.GrantLeases, 5)

    leader.report("c", link.CopyStored(MODEL_ID))
    leader.join_box("second")

    (second,) = leader.collect_orders(link.GrantLeases, 5)
    assert (first.terms.model.nodes, second.terms.model.nodes) == (["a", "b"], ["a", "b", "c"])
