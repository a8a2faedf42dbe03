"""The time that a leader waits for a silent worker."""

from support.leader import Leader

from lomara.leadership.sessions import SESSION_TIMEOUT_SECONDS
from lomara.protocol import link


def test_new_leader_waits_for_a_first_link_while_those_of_other_workers_arrive():
    leader = Leader()
    leader.fail_over()
    workers = leader.controller.state.workers

    for node in "ab":
        leader.collect_orders(link.Directory, SESSION_TIMEOUT_SECONDS - 1)
        leader.connect(node)
    leader.collect_orders(link.Directory, SESSION_TIMEOUT_SECONDS - 1)
    assert "c/0" in workers

    leader.collect_orders(link.Directory, 2)
    assert set(workers) == {"a/0", "b/0"}
