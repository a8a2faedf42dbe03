"""The leader stops leasing a task whose model no live node can read."""

from support.leader import MODEL_ID, Leader

from lomara.protocol import link


def stop_holders(leader):
    leader.connect("d")
    del leader.sessions["a"], leader.sessions["b"]


def test_task_is_leased_again_when_a_holder_returns_under_the_next_leader():
    leader = Leader()
    stop_holders(leader)
    leader.collect_orders(link.GrantLeases, 8)
    leader.join_box("box")
    assert leader.collect_orders(link.GrantLeases, 5) == []
    assert leader.controller.explain_share("task").entitled_slot_count == 0

    leader.fail_over()
    for node in "acd":
        leader.connect(node)

    assert leader.collect_orders(link.GrantLeases, 5)
    assert not leader.controller.state.unreadable_blob_ids


def test_lease_outlasts_a_restart_of_the_holders_but_not_their_loss():
    leader = Leader()
    leader.join_box("box")
    assert leader.collect_orders(link.GrantLeases, 2)
    stop_holders(leader)

    assert leader.collect_orders(link.RevokeLease, 18) == []
    assert leader.collect_orders(link.RevokeLease, 5) == [link.RevokeLease("box:1")]


def test_corrupt_copies_are_unreadable_until_one_is_verified():
    leader = Leader()
    leader.collect_orders(link.GrantLeases, 1)
    for node in "ab":
        leader.report(node, link.CopyLost(MODEL_ID))
    leader.collect_orders(link.GrantLeases, 1)
    assert leader.controller.state.unreadable_blob_ids == {MODEL_ID}

    leader.report("a", link.CopyStored(MODEL_ID))
    leader.collect_orders(link.GrantLeases, 1)

    assert not leader.controller.state.unreadable_blob_ids
