"""A sealed round has one reducer, also through a failover."""

import msgspec
import pytest
from support.failover import Failover

from lomara.core.commands import SetCopyCount
from lomara.leadership.aggregation import ORDER_TIMEOUT_SECONDS
from lomara.leadership.sessions import DELAY_HISTORY_SECONDS
from lomara.protocol import link
from lomara.protocol.health import WorkerHealth
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.protocol.values import Blob


@pytest.fixture
def leader():
    return Failover()


def test_round_stays_with_its_reducer_although_the_preferred_worker_connects_first(leader):
    leader.connect(leader.preferred)
    assert leader.collect_reducers(0.5) == []

    leader.connect(leader.second, (leader.round_id,))

    assert leader.collect_reducers(0.25) == [leader.second]
    leader.connect(leader.third)
    assert leader.collect_reducers(10) == []


def test_round_without_a_reducer_is_ordered_once_all_workers_are_connected(leader):
    for node in "abc":
        leader.connect(node)

    assert leader.collect_reducers(0.25) == [leader.preferred]


def test_dead_worker_delays_the_round_only_until_it_is_unresponsive(leader):
    leader.connect(leader.preferred)
    leader.connect(leader.second)

    assert leader.collect_reducers(DEFAULT_TIMING.unresponsive_seconds + 0.5) == [leader.preferred]


def test_round_moves_when_its_inherited_reducer_fails(leader):
    leader.connect(leader.preferred)
    leader.connect(leader.second, (leader.round_id,))
    leader.collect_reducers(0.25)

    leader.report(leader.second, link.OrderFailed(leader.round_id, "a failure"))

    assert leader.collect_reducers(0.5) == [leader.preferred]


def test_new_leader_waits_for_the_first_link_of_a_reducer_while_other_links_arrive(leader):
    for node in (leader.preferred, leader.third):
        leader.connect(node)
        assert leader.collect_reducers(DEFAULT_TIMING.unresponsive_seconds - 0.25) == []

    leader.connect(leader.second, (leader.round_id,))

    assert leader.collect_reducers(10) == [leader.second]


@pytest.mark.parametrize(
    ("delay_kind", "expected_count"),
    [("none", 1), ("queue", 0), ("silence", 0), ("old silence", 1)],
)
def test_silent_reducer_keeps_its_round_only_if_it_is_known_to_be_slow(
    leader, delay_kind, expected_count
):
    leader.start_aggregation()
    if delay_kind == "queue":
        leader.credits = link.Credits(1.0, 1.0, 2, queue_seconds=1.5)
    elif delay_kind != "none":
        assert leader.collect_reducers_during_silence([leader.preferred], 1.25) == []
    leader.collect_reducers(DELAY_HISTORY_SECONDS + 1 if delay_kind == "old silence" else 1)

    reducers = leader.collect_reducers_during_silence(
        [leader.preferred], DEFAULT_TIMING.unresponsive_seconds + 2
    )

    assert len(reducers) == expected_count


def test_slow_reducer_loses_its_round_when_it_dies(leader):
    leader.credits = link.Credits(1.0, 1.0, 2, queue_seconds=100.0)
    leader.start_aggregation()
    del leader.sessions[leader.preferred]

    assert len(leader.collect_reducers(DEFAULT_TIMING.session_timeout_seconds + 1)) == 1


def test_workers_wait_longer_for_each_other_while_one_is_slow(leader):
    leader.start_aggregation()

    leader.credits = link.Credits(1.0, 1.0, 2, queue_seconds=100.0)
    slow_directories = leader.collect_orders(link.Directory, 1)
    leader.credits = None
    later_directories = leader.collect_orders(link.Directory, DELAY_HISTORY_SECONDS + 1)

    assert [item.peer_timeout_seconds for item in slow_directories] == [
        DEFAULT_TIMING.session_timeout_seconds
    ] * 3
    assert {item.peer_timeout_seconds for item in later_directories} == {
        link.MIN_PEER_TIMEOUT_SECONDS
    }


def test_order_times_out(leader):
    leader.start_aggregation()

    assert len(leader.collect_reducers(ORDER_TIMEOUT_SECONDS + 1)) == 1


def test_round_leaves_a_reducer_with_a_long_round_trip_until_it_recovers(leader):
    leader.start_aggregation()

    leader.round_trip_seconds = dict.fromkeys("abc", 0.1) | {leader.preferred: 3.0}

    assert leader.collect_reducers(6) in ([leader.second], [leader.third])
    assert "round trip" in leader.controller.health.describe_problem(leader.preferred)
    leader.round_trip_seconds[leader.preferred] = 0.1
    assert leader.collect_reducers(10) == []
    assert not leader.controller.health.excluded_nodes


@pytest.mark.parametrize(
    ("reducer_seconds", "other_seconds", "queue_seconds"),
    [(3.0, 1.0, 0.0), (3.0, 3.0, 0.0), (3.0, 0.1, 0.5), (1.0, 0.1, 0.0)],
    ids=["busy leader", "overloaded leader", "busy worker", "moderate latency"],
)
def test_round_stays_unless_only_the_reducers_network_delays_it(
    leader, reducer_seconds, other_seconds, queue_seconds
):
    leader.start_aggregation()

    leader.credits = link.Credits(1.0, 1.0, 2, queue_seconds)
    leader.round_trip_seconds = dict.fromkeys("abc", other_seconds)
    leader.round_trip_seconds[leader.preferred] = reducer_seconds

    assert leader.collect_reducers(50) == []


def test_round_stays_if_the_other_nodes_report_no_round_trip(leader):
    """Their release is older or their backlog is large, so the leader may be the cause."""
    leader.start_aggregation()

    leader.round_trip_seconds = {leader.preferred: 3.0}

    assert leader.collect_reducers(50) == []


def test_round_leaves_a_stalled_disk_although_another_node_has_a_long_round_trip(leader):
    leader.start_aggregation()
    health = leader.controller.health
    leader.round_trip_seconds = dict.fromkeys("abc", 0.1) | {leader.second: 1.6}
    assert leader.collect_reducers(10) == []
    assert list(health.excluded_nodes) == [leader.second]

    worker = leader.controller.state.workers[f"{leader.preferred}/0"]
    health.record_health(worker.info, WorkerHealth(slowness="its disk is stalled"))

    assert leader.collect_reducers(1) in ([leader.second], [leader.third])
    assert list(health.excluded_nodes) == [leader.preferred]


def test_first_late_frame_after_a_stall_of_the_leader_excludes_no_node(leader):
    leader.round_trip_seconds = dict.fromkeys("abc", 0.1)
    leader.start_aggregation()
    leader.controller.advance(leader.controller.state.time + 10)

    leader.round_trip_seconds = {leader.preferred: 10.0}
    leader.report(leader.preferred)
    leader.controller.plan()

    assert not leader.controller.health.excluded_nodes


def test_round_that_lengthens_each_reducers_round_trip_gets_twice_the_time_on_the_next(leader):
    leader.start_aggregation()
    reducer, move_times = leader.preferred, []

    for seconds in range(70):
        leader.round_trip_seconds = dict.fromkeys("abc", 0.1) | {reducer: 3.0}
        if reducers := leader.collect_reducers(1):
            (reducer,) = reducers
            move_times.append(seconds)

    assert move_times == pytest.approx([5, 15, 35], abs=2)


def test_hello_is_compatible_with_a_release_that_lists_no_aggregations():
    class EarlierHello(msgspec.Struct, array_like=True):
        info: link.WorkerInfo
        session: str | None
        last_time: float

    fields = (link.WorkerInfo("a/0", "a", "", "", "", 1), None, 0.0)
    encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode

    assert decode(encode(EarlierHello(*fields)), type=link.LinkHello) == link.LinkHello(*fields)
    assert decode(encode(link.LinkHello(*fields, (1,))), type=EarlierHello) == EarlierHello(*fields)


def test_round_is_ordered_again_at_once_if_its_result_has_too_few_copies(leader):
    leader.start_aggregation()
    leader.controller.apply(SetCopyCount(3))
    model, manifest = (Blob(f"60-{name}", "digest", 1000, ["a", "b"]) for name in "xy")

    report = link.RoundAggregated("task", leader.round_id, model, 1.0, [], manifest, None)
    leader.report(leader.preferred, report)

    assert len(leader.collect_reducers(1)) == 1
