"""The failure timeouts, which all follow one heartbeat interval."""

import pytest

from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig

DEFAULT_SECONDS = {
    "heartbeat_seconds": 0.1,
    "usual_batch_seconds": 0.2,
    "stalled_log_seconds": 0.4,
    "min_takeover_seconds": 0.5,
    "max_takeover_seconds": 3.0,
    "resigned_takeover_delay_seconds": 4.0,
    "quorum_recovery_seconds": 0.2,
    "suspicion_seconds": 0.25,
    "link_timeout_seconds": 3.0,
    "no_quorum_seconds": 4.0,
    "max_failover_seconds": 20.0,
    "leader_stall_seconds": 0.5,
    "unresponsive_seconds": 1.5,
    "session_timeout_seconds": 5.0,
    "min_isolation_seconds": 5.0,
    "max_isolation_seconds": 80.0,
    "forwarding_attempt_seconds": 3.0,
    "forwarding_timeout_seconds": 8.0,
}


@pytest.mark.parametrize("factor", [1, 4])
def test_timeouts_are_proportional_to_the_heartbeat(factor):
    timing = TimingConfig(factor * DEFAULT_TIMING.heartbeat_milliseconds)

    seconds = {name: getattr(timing, name) for name in dir(timing) if name.endswith("_seconds")}

    assert seconds == {name: factor * value for name, value in DEFAULT_SECONDS.items()}


def test_timeouts_end_in_the_order_that_the_failover_needs():
    timing = DEFAULT_TIMING

    assert timing.usual_batch_seconds < timing.stalled_log_seconds < timing.min_takeover_seconds
    assert timing.max_takeover_seconds < timing.resigned_takeover_delay_seconds
    # A worker keeps its boxes through a takeover, and sheds them before its session ends.
    assert timing.max_takeover_seconds < timing.no_quorum_seconds < timing.session_timeout_seconds
    assert timing.unresponsive_seconds < timing.link_timeout_seconds < timing.no_quorum_seconds
