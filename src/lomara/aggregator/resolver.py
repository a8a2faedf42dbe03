"""Asking the leader for the final answer on an update."""

import asyncio
import time
from collections.abc import Callable

from lomara.protocol.box import Receipt, Rejection, Resolve
from lomara.protocol.link import BoxSent, Report

# Real seconds. The leader leaves a Resolve unanswered while a gateway may deliver the update.
REPEAT_SECONDS = 2.0


class Resolver:
    def __init__(self, send_report: Callable[[Report], None]) -> None:
        self._send_report = send_report
        self._answers: dict[str, asyncio.Future[Receipt | Rejection]] = {}
        self._request_times: dict[str, float] = {}

    def resolve_lease(self, lease_id: str) -> asyncio.Future[Receipt | Rejection]:
        """Abandon the update unless it is acknowledged. Callers share the future: none cancels."""
        if lease_id not in self._answers:
            self._answers[lease_id] = asyncio.get_running_loop().create_future()
            self._send_request(lease_id)
        return self._answers[lease_id]

    def record_answer(self, answer: Receipt | Rejection) -> None:
        if future := self._answers.pop(answer.lease, None):
            del self._request_times[answer.lease]
            future.set_result(answer)

    def repeat_requests(self, min_age_seconds: float = 0.0) -> None:
        max_time = time.monotonic() - min_age_seconds
        for lease_id, request_time in self._request_times.items():
            if request_time <= max_time:
                self._send_request(lease_id)

    def _send_request(self, lease_id: str) -> None:
        self._request_times[lease_id] = time.monotonic()
        self._send_report(BoxSent(Resolve(lease_id)))
