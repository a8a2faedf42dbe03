"""The rate of one worker's transfers that keeps its link's queue short. It has no I/O.

The workers of a node see the same queue. Each accepts a longer one the less it gets for a unit of
weight, so their rates converge to the ratio of their weights without any message between them.
"""

import math

from lomara.transport.queue_probe import QueueSample

# Real seconds.
CONGESTION_SECONDS = 0.06  # A queue of this length starts the limit.
RELEASE_SECONDS = 60.0  # The limit ends this long after the last excessive queue.
MIN_TARGET_SECONDS = 0.03
MAX_TARGET_SECONDS = 0.15
_TARGET_STEP_SECONDS = 0.008  # Added whenever the rate of a unit of weight falls by a factor of e.
_MIN_TARGET_BYTES_PER_SECOND = 50e6  # Of a unit of weight. From it on, the target is the least.
_THROUGHPUT_SECONDS = 0.25  # The time constant of the mean throughput.
_PEAK_SECONDS = 60.0  # That of the decay of its peak.
# No worker's target explains a longer round trip. If one outlasts the queue that it shows by
# EXTERNAL_QUEUE_SECONDS at the least rate, another program fills the link.
EXTERNAL_ROUND_TRIP_SECONDS = 0.2
EXTERNAL_QUEUE_SECONDS = 1.0
MAX_GROWTH = 0.25  # Of one step, with an empty queue.
MIN_PEAK_FRACTION = 0.125  # The least rate, of the peak throughput.
MIN_BYTES_PER_SECOND = 20_000.0


class LinkRate:
    def __init__(self) -> None:
        self.bytes_per_second = math.inf  # In each direction.
        self.target_seconds = CONGESTION_SECONDS
        self.congestion_time = -math.inf  # When the queue last exceeded the target.
        self.is_suspended = False  # A limit would only leave the link to another program.
        self._decrease_time = -math.inf
        self._is_at_minimum = False
        self._minimum_time = math.inf  # Since when the throughput has followed the least rate.
        self._max_round_trip_seconds = 0.0  # Since then.
        self._throughput = self._peak_throughput = 0.0

    @property
    def is_limited(self) -> bool:
        return self.bytes_per_second < math.inf

    def record_throughput(self, byte_count: int, seconds: float) -> None:
        decay = math.exp(-seconds / _THROUGHPUT_SECONDS)
        self._throughput = decay * self._throughput + (1 - decay) * byte_count / seconds
        peak = self._peak_throughput * math.exp(-seconds / _PEAK_SECONDS)
        self._peak_throughput = max(peak, self._throughput)

    def update_rate(self, now: float, sample: QueueSample, weight: int, is_used: bool) -> None:
        """`weight` is that of all transfers. is_used says that one of them could be faster."""
        rate, queue_seconds = self.bytes_per_second, sample.queue_seconds
        round_trip_seconds = sample.base_seconds + queue_seconds
        is_unexplained = self._is_at_minimum and round_trip_seconds > EXTERNAL_ROUND_TRIP_SECONDS
        if self._detect_external_queue(now, sample, is_unexplained):
            self._remove_limit(is_suspended=True)
        self.is_suspended &= 2 * round_trip_seconds > EXTERNAL_ROUND_TRIP_SECONDS
        if self.is_suspended:
            if queue_seconds > self.target_seconds:
                self.congestion_time = now
            return
        if self.is_limited:
            step_count = math.log(_MIN_TARGET_BYTES_PER_SECOND * weight / rate)
            seconds = MIN_TARGET_SECONDS + _TARGET_STEP_SECONDS * max(0.0, step_count)
            self.target_seconds = min(seconds, MAX_TARGET_SECONDS)
        if queue_seconds <= self.target_seconds:
            is_used &= not is_unexplained  # base_seconds may include a queue.
            rate *= 1 + is_used * MAX_GROWTH * (1 - queue_seconds / self.target_seconds)
        elif sample.start_time > self._decrease_time:  # An earlier probe shows no effect of it.
            self.congestion_time = self._decrease_time = now
            rate *= max(0.5, self.target_seconds / queue_seconds)
            if not self.is_limited or queue_seconds > 2 * self.target_seconds:
                rate = min(rate, self._throughput)
        self._set_rate(rate)

    def _set_rate(self, rate: float) -> None:
        min_rate = max(MIN_BYTES_PER_SECOND, MIN_PEAK_FRACTION * self._peak_throughput)
        is_unchanged = self._is_at_minimum and rate == self.bytes_per_second  # The peak decays.
        self.bytes_per_second = max(rate, min_rate)
        self._is_at_minimum = rate <= min_rate or is_unchanged

    def _detect_external_queue(self, now: float, sample: QueueSample, is_unexplained: bool) -> bool:
        """Many connections' least windows can exceed the rate, and that queue is not external."""
        if not is_unexplained or 2 * self._throughput > self._peak_throughput:
            self._minimum_time, self._max_round_trip_seconds = math.inf, 0.0
            return False
        self._minimum_time = min(self._minimum_time, now)
        seconds = max(self._max_round_trip_seconds, sample.base_seconds + sample.queue_seconds)
        self._max_round_trip_seconds = seconds
        return sample.start_time >= self._minimum_time + seconds + EXTERNAL_QUEUE_SECONDS

    def resume_limit(self) -> None:
        """End a suspension at the least rate, which shows whether the other program remains."""
        self._minimum_time = math.inf
        if self.is_suspended:
            self.is_suspended = False
            self._set_rate(0.0)

    def raise_to_peak(self) -> None:
        self._set_rate(max(self.bytes_per_second, self._peak_throughput))

    def release_if_due(self, now: float) -> None:
        if now > self.congestion_time + RELEASE_SECONDS:
            self._remove_limit(is_suspended=False)

    def _remove_limit(self, *, is_suspended: bool) -> None:
        self.bytes_per_second, self.target_seconds = math.inf, CONGESTION_SECONDS
        self.is_suspended, self._is_at_minimum = is_suspended, False
