"""Asking the leader for the final answer on an update."""

import asyncio
from collections.abc import Callable

from lomara.protocol.box import Receipt, Rejection, Resolve
from lomara.protocol.link import BoxSent, Report


class Resolver:
    def __init__(self, send_report: Callable[[Report], None]) -> None:
        self._send_report = send_report
        self._answers: dict[str, asyncio.Future[Receipt | Rejection]] = {}

    def resolve_lease(self, lease_id: str) -> asyncio.Future[Receipt | Rejection]:
        """Abandon the update unless it is acknowledged. Callers share the future: none cancels."""
        if lease_id not in self._answers:
            self._answers[lease_id] = asyncio.get_running_loop().create_future()
            self._send_report(BoxSent(Resolve(lease_id)))
        return self._answers[lease_id]

    def record_answer(self, answer: Receipt | Rejection) -> None:
        if future := self._answers.pop(answer.lease, None):
            future.set_result(answer)

    def repeat_questions(self) -> None:
        for lease_id in self._answers:
            self._send_report(BoxSent(Resolve(lease_id)))
