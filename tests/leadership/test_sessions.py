"""The time that a leader waits for a silent worker."""

from support.replicas import BOX_COUNT, WORKER_INFO, Replicas

from lomara.leadership import sessions
from lomara.protocol.link import LinkHello


def measure_session_seconds(controller):
    start_time = controller.state.time
    while controller.state.workers:
        controller.plan()
        controller.advance(controller.state.time + 0.25)
    return controller.state.time - start_time


def test_new_leader_of_a_large_fleet_waits_longer_only_for_the_first_link(monkeypatch):
    extra_seconds = sessions.FIRST_LINK_SECONDS_PER_BOX * 120_000
    monkeypatch.setattr(sessions, "FIRST_LINK_SECONDS_PER_BOX", extra_seconds / BOX_COUNT)
    unlinked, linked = Replicas(), Replicas()
    for replicas in (unlinked, linked):
        replicas.run_for(1)
    session = linked.follower.state.workers[WORKER_INFO.name].session
    linked.follower.connect(LinkHello(WORKER_INFO, session, 0.0))

    assert measure_session_seconds(unlinked.follower) > 10
    assert measure_session_seconds(linked.follower) < sessions.SESSION_TIMEOUT_SECONDS + 1
