"""The worker's side of the commit protocol for sums, without I/O and without a clock.

An update is waiting, then in a Batch whose sum is being stored, then in a SumStored that has no
verdict yet. Only a verdict answers it. A verdict that refuses a sum returns its undecided members
to waiting: a new sum is built from the raw updates, and nothing is ever subtracted.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Generic, TypeVar

from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.link import SumStored, SumVerdict, Update

MAX_BATCH_SIZE = 64
RETRY_SECONDS = 0.2

Key = TypeVar("Key", bound=Hashable)


@dataclass(eq=False)
class Batch(Generic[Key]):
    key: Key
    updates: list[Update]


@dataclass
class _Queue:
    updates: dict[str, Update]  # By lease ID, oldest first.
    flush_time: float  # The earliest of its updates' flush times.
    retry_time: float = 0.0


def _create_single_group(updates: Sequence[Update]) -> list[list[Update]]:
    return [list(updates)]


class SumCommitter(Generic[Key]):
    """Only updates with equal keys share a sum. max_batch_size=1 replicates each update."""

    def __init__(
        self,
        max_batch_size: int = MAX_BATCH_SIZE,
        partition: Callable[[Sequence[Update]], list[list[Update]]] = _create_single_group,
    ) -> None:
        """`partition` divides updates into sums. Those that it leaves out keep waiting."""
        self._partition = partition
        self._max_batch_size = max_batch_size
        self._queues: dict[Key, _Queue] = {}
        self._storing_counts: Counter[Key] = Counter()
        self._unanswered: dict[str, tuple[Batch[Key], SumStored]] = {}  # By blob ID.

    def count_waiting_updates(self, key: Key) -> int:
        return len(self._queues[key].updates) if key in self._queues else 0

    def list_waiting_updates(self, key: Key) -> list[Update]:
        return list(self._queues[key].updates.values()) if key in self._queues else []

    def list_ungrouped_leases(self, key: Key) -> list[str]:
        """Return the waiting leases that can be in no sum unless others arrive."""
        updates = self._queues[key].updates if key in self._queues else {}
        groups = self._partition(list(updates.values())) if updates else []
        return sorted(updates.keys() - {update.lease for group in groups for update in group})

    def get_flush_time(self, key: Key) -> float | None:
        """Return the time at which the key's waiting updates become a batch at the latest."""
        queue = self._queues.get(key)
        return max(queue.flush_time, queue.retry_time) if queue else None

    def get_key(self, blob_id: str) -> Key | None:
        """Return the key of a sum that has no verdict yet."""
        return self._unanswered[blob_id][0].key if blob_id in self._unanswered else None

    def add_update(self, key: Key, update: Update, flush_time: float) -> None:
        """Add a validated update, which waits for others until flush_time at most.

        The caller adds a lease again only after its answer or withdrawal.
        """
        queue = self._queues.setdefault(key, _Queue({}, flush_time))
        queue.updates[update.lease] = update
        queue.flush_time = min(queue.flush_time, flush_time)

    def advance_flush_time(self, key: Key, flush_time: float) -> None:
        if queue := self._queues.get(key):
            queue.flush_time = min(queue.flush_time, flush_time)

    def withdraw_update(self, key: Key, lease_id: str) -> bool:
        """Remove the update if it is waiting, and return whether it was."""
        queue = self._queues.get(key)
        if queue is None or queue.updates.pop(lease_id, None) is None:
            return False
        if not queue.updates:
            del self._queues[key]
        return True

    def list_keys(self) -> list[Key]:
        """Return the keys that have waiting updates."""
        return list(self._queues)

    def take_batches(self, key: Key, now: float, is_full: bool = False) -> list[Batch[Key]]:
        """Return the key's batches to store now. Each ends with record_stored or record_failure.

        is_full says that no further update is expected. A partial batch also waits while a sum of
        its key is being stored.
        """
        queue, batches = self._queues.get(key), []
        if queue is None or now < queue.retry_time:
            return []
        while len(queue.updates) >= self._max_batch_size and (
            taken := self._take_batches(key, queue)
        ):
            batches += taken
        is_due = is_full or now >= queue.flush_time
        if queue.updates and is_due and key not in self._storing_counts:
            batches += self._take_batches(key, queue)
        if not queue.updates:
            del self._queues[key]
        return batches

    def extend_batch(self, batch: Batch[Key]) -> None:
        """Add the updates that have arrived since, and may share its sum. Nothing is stored yet."""
        if (queue := self._queues.get(batch.key)) is None:
            return
        waiting = islice(queue.updates.values(), self._max_batch_size - len(batch.updates))
        lease_ids = {update.lease for update in batch.updates}
        for group in self._partition([*batch.updates, *waiting]):
            if lease_ids <= {update.lease for update in group}:
                batch.updates = group
                for update in group:
                    self.withdraw_update(batch.key, update.lease)

    @contextlib.contextmanager
    def hold_batch(self, batch: Batch[Key]) -> Iterator[None]:
        """A held sum waits for its round's other updates, so those must not wait for it."""
        self._finish_storing(batch)
        try:
            yield
        finally:
            self._storing_counts[batch.key] += 1

    def record_stored(self, batch: Batch[Key], report: SumStored) -> None:
        """The batch's sum is fsynced on report.blob.nodes, and the caller sends the report."""
        self._finish_storing(batch)
        self._unanswered[report.blob.id] = (batch, report)

    def record_failure(self, batch: Batch[Key], now: float) -> None:
        self._finish_storing(batch)
        self._return_updates(batch.key, batch.updates, now + RETRY_SECONDS)

    def apply_verdict(self, verdict: SumVerdict, now: float) -> list[Receipt | Rejection]:
        """Return the final answers. A repeated verdict returns none."""
        if verdict.blob_id not in self._unanswered:
            return []
        batch, _ = self._unanswered.pop(verdict.blob_id)
        answers: list[Receipt | Rejection] = [*map(Receipt, verdict.acknowledged)]
        answers += verdict.rejected
        decided = {answer.lease for answer in answers}
        if undecided := [update for update in batch.updates if update.lease not in decided]:
            # Without a changed member the blob itself was refused, which could happen again.
            retry_time = now if answers else now + RETRY_SECONDS
            self._return_updates(batch.key, undecided, retry_time)
        return answers

    def list_unanswered_reports(self) -> list[SumStored]:
        """Return the reports to repeat on a new link, because verdicts may have been lost."""
        return [report for _, report in self._unanswered.values()]

    def _take_batches(self, key: Key, queue: _Queue) -> list[Batch[Key]]:
        groups = self._partition(list(islice(queue.updates.values(), self._max_batch_size)))
        for group in groups:
            self._storing_counts[key] += 1
            for update in group:
                del queue.updates[update.lease]
        return [Batch(key, updates) for updates in groups]

    def _finish_storing(self, batch: Batch[Key]) -> None:
        self._storing_counts[batch.key] -= 1
        if not self._storing_counts[batch.key]:
            del self._storing_counts[batch.key]

    def _return_updates(self, key: Key, updates: list[Update], retry_time: float) -> None:
        returned = {update.lease: update for update in updates}
        if queue := self._queues.get(key):
            returned |= queue.updates
        self._queues[key] = _Queue(returned, retry_time, retry_time)
