"""The answers that a worker repeats without asking the leader."""

import time
from collections import OrderedDict

from lomara.protocol.box import NoAnswer, Receipt, Rejection
from lomara.transport.messages import Failure

# Real seconds. A box that lost an answer asks within its connection's timeout. A later one uploads
# again or sends a Resolve, and gets the same answer from the leader.
RETENTION_SECONDS = 120.0

Answer = Receipt | Rejection


def convert_to_control_message(answer: Answer | NoAnswer) -> Answer | NoAnswer:
    if isinstance(answer, Rejection) and answer.is_forgotten:
        return NoAnswer(answer.lease, is_forgotten=True)
    return answer


def convert_to_bulk_reply(outcome: Answer | Failure) -> Answer | Failure:
    if isinstance(outcome, Rejection) and outcome.is_forgotten:
        return Failure(outcome.code, outcome.message)
    return outcome


class RecentAnswers:
    def __init__(self) -> None:
        self._entries: OrderedDict[str, tuple[float, Answer]] = OrderedDict()  # Oldest first.

    def find_answer(self, lease_id: str) -> Answer | None:
        entry = self._entries.get(lease_id)
        return entry[1] if entry else None

    def clear(self) -> None:
        self._entries.clear()

    def record_answer(self, answer: Answer) -> None:
        """Also forget those that are older than RETENTION_SECONDS."""
        entries, now = self._entries, time.monotonic()
        entries[answer.lease] = (now, answer)
        entries.move_to_end(answer.lease)
        while next(iter(entries.values()))[0] < now - RETENTION_SECONDS:
            entries.popitem(last=False)
