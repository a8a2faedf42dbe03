from support.leader import Leader

from lomara.core.rounds.sealing import create_round
from lomara.protocol.link import GrantLeases


def test_terms_name_the_open_rounds_due_time_before_the_last_round_is_published():
    leader = Leader()
    state = leader.controller.state
    leader.join_box("first")
    (before,) = leader.collect_orders(GrantLeases, 2)

    state.jobs["task"].open_round = create_round(state)
    leader.join_box("second")
    (after,) = leader.collect_orders(GrantLeases, 2)

    assert before.terms.model == after.terms.model
    assert (before.terms.due_time, after.terms.due_time) == (60.0, 62.0)
