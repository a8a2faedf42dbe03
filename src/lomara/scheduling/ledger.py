"""Device time and entitlement of one job over sliding windows."""

import math
from collections.abc import Callable

import numpy as np
from msgspec import Struct

from lomara.scheduling.drf import FloatArray

WINDOW_SECONDS = 600.0
SAMPLE_SECONDS = 10.0
# Two windows: a revocation also removes device time from windows that have closed.
SAMPLE_COUNT = 2 * int(WINDOW_SECONDS / SAMPLE_SECONDS) + 1
# A forecast has at least this long to make up a deficit, however soon its window closes.
CATCH_UP_SECONDS = 60.0


class SavedLedger(Struct, array_like=True):
    time: float
    received: float
    entitled: float
    samples: list[list[float]]


class Ledger:
    """Cumulative slot-seconds, each kept as `rate * time + offset` so that a change is O(1)."""

    __slots__ = (
        "_entitled_offset",
        "_received_offset",
        "_samples",
        "entitled_slot_count",
        "slot_count",
    )

    def __init__(self, now: float) -> None:
        self.slot_count = 0.0
        self.entitled_slot_count = 0.0
        self._received_offset = 0.0
        self._entitled_offset = 0.0
        # Rows: time, cumulative received, cumulative entitled. Oldest sample first.
        self._samples = np.array([[now], [0.0], [0.0]])

    def close(self, now: float) -> None:
        """End a pending period. Its windows stay, since a revocation would still lower them."""
        self.set_entitlement(0.0, now)
        self.record_sample(now)

    def clear(self, now: float) -> None:
        """Start a new pending period: no window begins before `now`."""
        self.close(now)
        self._samples = self._samples[:, -1:]

    def add_slots(self, slot_count: float, time: float) -> None:
        """`slot_count` is negative when a lease stops."""
        self.slot_count += slot_count
        self._received_offset -= slot_count * time

    def erase(self, slot_count: float, start_time: float, end_time: float) -> None:
        """Remove the device time of a stopped lease from every window."""
        self._received_offset -= slot_count * (end_time - start_time)
        times, received, _ = self._samples
        received -= slot_count * (np.clip(times, start_time, end_time) - start_time)

    def set_entitlement(self, slot_count: float, now: float) -> None:
        self._entitled_offset += (self.entitled_slot_count - slot_count) * now
        self.entitled_slot_count = slot_count

    def rewrite_entitlement(self, slot_count: float, since_time: float) -> None:
        """Assume `slot_count` for the time in which this replica computed no entitlement."""
        self.set_entitlement(slot_count, since_time)
        times, _, entitled = self._samples
        later = times > since_time
        entitled[later] = slot_count * times[later] + self._entitled_offset

    def record_sample(self, now: float) -> None:
        sample = np.array([[now], *([total] for total in self._get_totals(now))])
        self._samples = np.hstack([self._samples[:, 1 - SAMPLE_COUNT :], sample])

    def forecast_share(self, now: float, level: float) -> float:
        """Return the share of the worst open window, if the job gets `level` from now on."""
        times, received, entitled = self._samples
        first = min(int(times.searchsorted(now - WINDOW_SECONDS)), len(times) - 1)
        total_received, total_entitled = self._get_totals(now)
        remaining = np.maximum(times[first:] + (WINDOW_SECONDS - now), CATCH_UP_SECONDS)
        future = self.entitled_slot_count * remaining
        shares = (total_received - received[first:] + level * future) / (
            total_entitled - entitled[first:] + future
        )
        return min(float(shares.min()), level)

    def forecast_varying_share(
        self, now: float, start_time: float, forecast: Callable[[FloatArray], FloatArray]
    ) -> float:
        """Return the share of the worst open window, for a job whose slots vary.

        `forecast` maps seconds since `start_time` to the slot-seconds received since then.
        """
        oldest_time = now + CATCH_UP_SECONDS / 2 - WINDOW_SECONDS
        first = min(int(self._samples[0].searchsorted(oldest_time)), self._samples.shape[1] - 1)
        times, received, entitled = self._samples[:, first:]
        offsets = times - start_time
        start_total = self.interpolate_received(np.array([start_time]), now)
        earlier = np.where(offsets < 0, start_total - received, -forecast(offsets))
        owed = (
            self.entitled_slot_count * (times + WINDOW_SECONDS) + self._entitled_offset - entitled
        )
        return float(
            ((earlier + forecast(offsets + WINDOW_SECONDS)) / np.maximum(owed, 1e-9)).min()
        )

    def interpolate_received(self, times: FloatArray, now: float) -> FloatArray:
        sample_times, received, _ = self._samples
        totals = np.append(received, self._get_totals(now)[0])
        return np.asarray(np.interp(times, np.append(sample_times, now), totals))

    def compute_surplus(self, now: float, floor: float, age: float, *, is_closed: bool) -> float:
        """Return the slot-seconds that leases started `age` ago can lose while `floor` holds."""
        times, received, entitled = self._samples
        total_received, total_entitled = self._get_totals(now)
        last_start_time = times[-1] - WINDOW_SECONDS if is_closed else now
        if last_start_time < times[0]:
            return math.inf
        margins = np.append(received - floor * entitled, total_received - floor * total_entitled)
        is_affected = (now - age - WINDOW_SECONDS <= times) & (times < last_start_time)
        start_times = np.append(times[is_affected], last_start_time)
        end_times, times = start_times + WINDOW_SECONDS, np.append(times, now)
        future = (1 - floor) * self.entitled_slot_count * np.maximum(end_times - now, 0.0)
        # A window that closed during the leases, or opened after their start, loses only a part.
        overlaps = np.minimum(end_times, now) - np.maximum(start_times, now - age)
        surpluses = np.interp(end_times, times, margins) - np.interp(start_times, times, margins)
        return float(((surpluses + future) * age / np.maximum(overlaps, 1e-9)).min())

    def get_window_totals(self, now: float, seconds: float = WINDOW_SECONDS) -> tuple[float, float]:
        """Return the slot-seconds received and owed in the last `seconds`."""
        times, received, entitled = self._samples
        total_received, total_entitled = self._get_totals(now)
        start_time = now - seconds
        owed = total_entitled - float(np.interp(start_time, times, entitled))
        held = total_received - float(np.interp(start_time, times, received))
        return max(0.0, held), max(0.0, owed)

    def save(self, now: float) -> SavedLedger:
        return SavedLedger(now, *self._get_totals(now), self._samples.tolist())

    def load(self, saved: SavedLedger) -> None:
        """Adopt the saved history, and keep the current rates."""
        self._received_offset = saved.received - self.slot_count * saved.time
        self._entitled_offset = saved.entitled - self.entitled_slot_count * saved.time
        self._samples = np.array(saved.samples)

    def inherit(self, parent: "Ledger", fraction: float, now: float) -> None:
        """Adopt `fraction` of the parent's history and entitlement, and keep the current slots."""
        self.entitled_slot_count = fraction * parent.entitled_slot_count
        received, entitled = parent._get_totals(now)
        samples = parent._samples * np.array([[1.0], [fraction], [fraction]])
        self.load(SavedLedger(now, fraction * received, fraction * entitled, samples.tolist()))

    def _get_totals(self, now: float) -> tuple[float, float]:
        return (
            self.slot_count * now + self._received_offset,
            self.entitled_slot_count * now + self._entitled_offset,
        )
