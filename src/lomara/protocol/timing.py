"""The timeouts by which the servers detect each other's failures, as multiples of one interval.

A box's heartbeats have another interval, which its worker sends: see aggregator/heartbeats.py.
"""

from dataclasses import dataclass


class _Multiple:
    """An attribute of TimingConfig: the real seconds of this many heartbeat intervals."""

    def __init__(self, heartbeat_count: float) -> None:
        self._heartbeat_count = heartbeat_count

    def __get__(self, config: "TimingConfig | None", owner: "type[TimingConfig]") -> float:
        return self._heartbeat_count * (config or owner).heartbeat_milliseconds / 1000


@dataclass(frozen=True)
class TimingConfig:
    """Every coordinator, worker and gateway of a cluster must have the same one."""

    heartbeat_milliseconds: int = 100

    # An idle leader appends this often, and each side of a link sends a frame at least this often.
    heartbeat_seconds = _Multiple(1)

    # A follower, while the log does not advance.
    usual_batch_seconds = _Multiple(2)  # A leader that is not busy appends more often than this.
    stalled_log_seconds = _Multiple(4)  # It probes the leader, and reports a failover to workers.
    min_takeover_seconds = _Multiple(5)
    max_takeover_seconds = _Multiple(30)  # If the leader has been slow, or its fleet is large.
    # A coordinator that has resigned lets the others take over first, whatever their timeouts.
    resigned_takeover_delay_seconds = _Multiple(40)
    # After an etcd election, a healthy leader needs this long to append again.
    quorum_recovery_seconds = _Multiple(2)

    # A worker, while its link is silent. The leader of a cell does the same toward the root.
    suspicion_seconds = _Multiple(2.5)  # It looks for another leader, and keeps its link.
    link_timeout_seconds = _Multiple(30)  # It opens a new link to the same leader.
    no_quorum_seconds = _Multiple(40)  # It closes its boxes' connections.
    # A report of a failover, or of no leader by a majority, restarts no_quorum_seconds, up to this
    # much silence: every worker is then without a leader, so its boxes gain nothing by moving.
    max_failover_seconds = _Multiple(200)

    # The leader, while a worker is silent.
    leader_stall_seconds = _Multiple(5)  # A longer step of its own clock is no worker's silence.
    unresponsive_seconds = _Multiple(15)  # New leases and aggregations go to other workers.
    session_timeout_seconds = _Multiple(50)  # The session ends, and the worker's boxes reconnect.

    # A leader resigns if it reaches too few aggregators, or not the root. The timeout doubles with
    # each resignation, in case no coordinator does better.
    min_isolation_seconds = _Multiple(50)
    max_isolation_seconds = _Multiple(800)

    # A coordinator that forwards a request to the leader.
    forwarding_attempt_seconds = _Multiple(30)  # Of silence, while the leader stays the same.
    forwarding_timeout_seconds = _Multiple(80)  # For all attempts.


DEFAULT_TIMING = TimingConfig()
