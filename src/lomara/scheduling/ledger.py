"""Device time and entitlement of one job over sliding windows."""

import numpy as np
from msgspec import Struct

WINDOW_SECONDS = 600.0
SAMPLE_SECONDS = 10.0
SAMPLE_COUNT = 2 * int(WINDOW_SECONDS / SAMPLE_SECONDS) + 2  # Erasing also changes past windows.


class SavedLedger(Struct, array_like=True):
    time: float
    received: float
    entitled: float
    samples: list[list[float]]
    entitled_slot_count: float = 0.0


class Ledger:
    """Cumulative slot-seconds, each kept as `rate * time + offset` so that a change is O(1)."""

    def __init__(self, now: float) -> None:
        self.slot_count = self.entitled_slot_count = 0.0
        self._received_offset = self._entitled_offset = 0.0
        # Rows: time, cumulative received, cumulative entitled. Oldest sample first.
        self._samples = np.array([[now], [0.0], [0.0]])

    def clear(self, now: float) -> None:
        """Start a new pending period: no window begins before `now`."""
        self.record_sample(now)
        self._samples = self._samples[:, -1:]

    def add_slots(self, slot_count: float, time: float) -> None:
        """`slot_count` is negative when a lease stops."""
        self.slot_count += slot_count
        self._received_offset -= slot_count * time

    def erase(self, slot_seconds: float, start_time: float, end_time: float) -> None:
        """Remove the device time of a lease that ran between the two times from every window."""
        self._received_offset -= slot_seconds
        times, received, _ = self._samples
        received -= np.interp(times, (start_time, end_time), (0.0, slot_seconds))

    def set_entitlement(self, slot_count: float, now: float) -> None:
        self._entitled_offset += (self.entitled_slot_count - slot_count) * now
        self.entitled_slot_count = slot_count

    def record_sample(self, now: float) -> None:
        sample = np.array([[now], *([total] for total in self.get_totals(now))])
        self._samples = np.hstack([self._samples[:, 1 - SAMPLE_COUNT :], sample])

    def get_start_time(self) -> float:
        """Return the time of the oldest sample."""
        return float(self._samples[0, 0])

    def get_window_totals(self, now: float, seconds: float = WINDOW_SECONDS) -> tuple[float, float]:
        """Return the slot-seconds received and owed in the last `seconds`."""
        total_received, total_entitled = self.get_totals(now)
        received, entitled = self._interpolate_totals(now - seconds)
        return max(0.0, total_received - received), max(0.0, total_entitled - entitled)

    def _interpolate_totals(self, time: float) -> tuple[float, float]:
        """Like np.interp of both totals, which takes twice as long for a single time."""
        index = int(self._samples[0].searchsorted(time, "right"))
        if not 0 < index < self._samples.shape[1]:
            _, received, entitled = self._samples[:, max(index - 1, 0)].tolist()
            return received, entitled
        times, received, entitled = self._samples[:, index - 1 : index + 1].tolist()
        interval, offset = times[1] - times[0], time - times[0]
        return (
            (received[1] - received[0]) / interval * offset + received[0],
            (entitled[1] - entitled[0]) / interval * offset + entitled[0],
        )

    def get_max_shortfall(self, now: float, share: float, seconds: float) -> float:
        """Return the most slot-seconds of `share` that a window ending within `seconds` lacks."""
        times, received, entitled = self._samples
        total_received, total_entitled = self.get_totals(now)
        start_times = times.clip(now - WINDOW_SECONDS, now - WINDOW_SECONDS + seconds)
        earlier = np.interp(start_times, times, share * entitled - received).min()
        return share * total_entitled - total_received - float(earlier)

    def get_worst_share(
        self, slot_seconds: float, start_time: float, now: float, *, is_pending: bool = True
    ) -> float:
        """Return the least share of the windows that end after start_time, if `erase` were called.

        A window that began before the job did counts the entitlement as received until it is full.
        Unless `is_pending`, only the windows that were complete at the last sample count.
        """
        times, received, entitled = np.column_stack([self._samples, (now, *self.get_totals(now))])
        deficits = entitled - received + np.interp(times, (start_time, now), (0.0, slot_seconds))
        deficits -= np.interp(times - WINDOW_SECONDS, times, deficits)
        owed = entitled - np.interp(times - WINDOW_SECONDS, times, entitled)
        owed += np.maximum(times[0] + WINDOW_SECONDS - times, 0.0) * self.entitled_slot_count
        is_affected = times >= max(start_time, now - WINDOW_SECONDS, times[0] + WINDOW_SECONDS)
        is_affected[-1] = is_pending
        return 1 - float(max((deficits / (owed + 1e-9))[is_affected], default=0.0))

    def save(self, now: float, fraction: float = 1.0) -> SavedLedger:
        """Return `fraction` of the history and of the entitlement."""
        received, entitled = (fraction * total for total in self.get_totals(now))
        samples = (self._samples * np.array([[1.0], [fraction], [fraction]])).tolist()
        return SavedLedger(now, received, entitled, samples, fraction * self.entitled_slot_count)

    def load(self, saved: SavedLedger) -> None:
        """Adopt the saved history, and keep the current slots."""
        self.entitled_slot_count = saved.entitled_slot_count
        self._received_offset = saved.received - self.slot_count * saved.time
        self._entitled_offset = saved.entitled - self.entitled_slot_count * saved.time
        self._samples = np.array(saved.samples)

    def get_totals(self, now: float) -> tuple[float, float]:
        """Return the cumulative slot-seconds received and owed."""
        received = self.slot_count * now + self._received_offset
        return received, self.entitled_slot_count * now + self._entitled_offset
