"""The evaluations that a box has sent, until each is acknowledged or can no longer count."""

from collections.abc import Callable, Collection
from dataclasses import dataclass

from lomara.protocol.box import Evaluation, Grant

MAX_EVALUATION_COUNT = 128  # A box has no more leases at once.
# A worker closes the connection if it refuses an evaluation, so repeating it prevents a Welcome.
MAX_REPETITION_COUNT = 8


@dataclass(slots=True)
class _SentEvaluation:
    evaluation: Evaluation
    grant: Grant
    scope: str
    repetition_count: int = 0


class UnacknowledgedEvaluations:
    def __init__(self) -> None:
        self._items: list[_SentEvaluation] = []

    def add_evaluation(self, evaluation: Evaluation, grant: Grant, scope: str) -> None:
        # A box has one lease of a job at a time, so the job's earlier lease no longer exists.
        self.discard_evaluations(lambda other: other.members == grant.members)
        self._items.append(_SentEvaluation(evaluation, grant, scope))
        del self._items[:-MAX_EVALUATION_COUNT]

    def discard_evaluations(self, is_affected: Callable[[Grant], bool]) -> None:
        self._items = [item for item in self._items if not is_affected(item.grant)]

    def discard_evaluation(self, lease_id: str) -> None:
        self.discard_evaluations(lambda grant: grant.lease == lease_id)

    def start_repetition(self, scope: str) -> list[Evaluation]:
        """Return the evaluations to send before a Hello to a worker of `scope`."""
        items = [x for x in self._items if x.scope == scope]
        for item in items:
            item.repetition_count += 1
        return [x.evaluation for x in items if x.repetition_count <= MAX_REPETITION_COUNT]

    def retain_evaluations(self, scope: str, lease_ids: Collection[str]) -> list[Evaluation]:
        """Keep only those of `scope` and lease_ids, and return them."""
        self._items = [x for x in self._items if x.scope == scope and x.grant.lease in lease_ids]
        return [item.evaluation for item in self._items]
