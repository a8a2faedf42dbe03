"""The time that a leader waits for a silent worker."""

import itertools

from support.leader import Leader

from lomara.leadership import sessions
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.timing import DEFAULT_TIMING


def test_new_leader_waits_for_a_first_link_while_those_of_other_workers_arrive():
    leader = Leader()
    leader.fail_over()
    workers = leader.controller.state.workers

    for node in "ab":
        leader.collect_orders(link.Directory, DEFAULT_TIMING.session_timeout_seconds - 1)
        leader.connect(node)
    leader.collect_orders(link.Directory, DEFAULT_TIMING.session_timeout_seconds - 1)
    assert "c/0" in workers

    leader.collect_orders(link.Directory, 2)
    assert set(workers) == {"a/0", "b/0"}


def test_mass_end_of_sessions_is_divided_among_plans(monkeypatch):
    monkeypatch.setattr(sessions, "MAX_EXPIRED_BOX_COUNT", 2)
    leader = Leader()
    capacity = Capacity(1, 4.0, 20.0, 50.0, (), ())
    for node, index in itertools.product("abc", range(2)):
        hello = Hello(1, f"{node}{index}", "site", capacity, [], [])
        leader.report(node, link.BoxJoined(index, hello))
    controller, online_counts = leader.controller, []

    for _ in range(40):
        controller.advance(controller.state.time + 0.25)
        controller.plan()
        online_counts.append(controller.state.online_box_count)

    assert list(dict.fromkeys(online_counts)) == [6, 4, 2, 0]
