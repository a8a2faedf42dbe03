"""The order in which a busy leader serves its links and requests. See journal/admission.md.

Priorities share the leader by their weights, and the flows of one priority share it equally, both
by start-time fair queuing. So a flow that has been idle is served next, and none starves.
"""

import asyncio
import heapq
import itertools
from collections import deque
from enum import Enum
from typing import NamedTuple

from lomara.protocol.errors import LomaraError

MAX_WAITER_COUNT = 1024  # Of one flow.
# Real seconds. Below forwarding_attempt_seconds, after which nobody would receive the answer.
MAX_READ_WAIT_SECONDS = 2.0


class Priority(Enum):
    """The values are the weights."""

    REPORTS = 16
    COMMANDS = 8
    READS = 2
    TRANSFERS = 1


_PRIORITIES = tuple(Priority)
_PRIORITIES_WITHOUT_READS = tuple(x for x in Priority if x is not Priority.READS)


class Flow(NamedTuple):
    priority: Priority
    name: str  # Of a link, a tenant, a site or a user.


class _FlowQueue:
    """The flows of one priority. A flow's tag is the virtual time at which its next work starts."""

    def __init__(self) -> None:
        self.tag = 0.0  # Among the priorities.
        self.waiters: dict[str, deque[asyncio.Future[None]]] = {}
        self.heap: list[tuple[float, int, str]] = []  # Each key of `waiters` that is not running.
        self.flow_tags: dict[str, float] = {}
        self.virtual_time = 0.0


class AdmissionQueue:
    """Call finish_work after each resume_next that returns True."""

    def __init__(self) -> None:
        self._queues = {priority: _FlowQueue() for priority in Priority}
        self._virtual_time = 0.0
        self._sequence = itertools.count()
        self._running_flow: Flow | None = None

    def has_waiters(self, *, includes_reads: bool = True) -> bool:
        return any(self._queues[x].waiters for x in _list_priorities(includes_reads))

    def add_waiter(self, flow: Flow, is_started: bool = False) -> asyncio.Future[None]:
        """Work that is_started precedes the rest of its flow, and is never refused."""
        queue, loop = self._queues[flow.priority], asyncio.get_running_loop()
        if flow.name not in queue.waiters:
            queue.waiters[flow.name] = deque()
            self._push_flow(queue, flow.name)
        waiters, future = queue.waiters[flow.name], loop.create_future()
        if is_started:
            waiters.appendleft(future)
        elif len(waiters) >= MAX_WAITER_COUNT:
            message = f"{len(waiters)} requests of {flow.name} are waiting for the leader"
            raise LomaraError("overloaded", message)
        else:
            waiters.append(future)
            if flow.priority is Priority.READS:
                timer = loop.call_later(MAX_READ_WAIT_SECONDS, _refuse_read, future, flow)
                future.add_done_callback(lambda _: timer.cancel())
        return future

    def resume_next(self, *, includes_reads: bool) -> bool:
        """Resolve the future of the next waiter, or return False if there is none."""
        while priorities := [x for x in _list_priorities(includes_reads) if self._queues[x].heap]:
            priority = min(priorities, key=lambda x: max(self._queues[x].tag, self._virtual_time))
            queue = self._queues[priority]
            queue.tag = self._virtual_time = max(queue.tag, self._virtual_time)
            queue.virtual_time, _, name = heapq.heappop(queue.heap)
            flow = Flow(priority, name)
            if self._resume_waiter(flow):
                self._running_flow = flow
                return True
            del queue.waiters[name]
        for queue in self._queues.values():
            if not queue.waiters:
                queue.flow_tags.clear()
        return False

    def finish_work(self, cost: float) -> None:
        """Charge the resumed flow. `cost` is the fraction of a batch that it has used."""
        flow, self._running_flow = self._running_flow, None
        assert flow is not None
        queue = self._queues[flow.priority]
        queue.tag += cost / flow.priority.value
        queue.flow_tags[flow.name] = queue.virtual_time + cost
        if queue.waiters[flow.name]:
            self._push_flow(queue, flow.name)
        else:
            del queue.waiters[flow.name]

    def resume_all(self, *, includes_reports: bool = True) -> None:
        """Call when the term refuses the work."""
        for priority, queue in self._queues.items():
            if priority is Priority.REPORTS and not includes_reports:
                continue
            for future in itertools.chain.from_iterable(queue.waiters.values()):
                if not future.done():
                    future.set_result(None)

    def _push_flow(self, queue: _FlowQueue, name: str) -> None:
        tag = max(queue.flow_tags.get(name, 0.0), queue.virtual_time)
        heapq.heappush(queue.heap, (tag, next(self._sequence), name))

    def _resume_waiter(self, flow: Flow) -> bool:
        """Resume the flow's first waiter that is neither cancelled nor refused."""
        waiters = self._queues[flow.priority].waiters[flow.name]
        while waiters:
            if not (future := waiters.popleft()).done():
                future.set_result(None)
                return True
        return False


def _list_priorities(includes_reads: bool) -> tuple[Priority, ...]:
    return _PRIORITIES if includes_reads else _PRIORITIES_WITHOUT_READS


def _refuse_read(future: asyncio.Future[None], flow: Flow) -> None:
    if not future.done():
        future.set_exception(create_read_timeout_error(flow))


def create_read_timeout_error(flow: Flow) -> LomaraError:
    return LomaraError(
        "overloaded",
        f"the request waited over {MAX_READ_WAIT_SECONDS:g} s behind other reads of {flow.name}; "
        "retry later, or send fewer at once",
    )
