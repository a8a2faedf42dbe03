"""The reports that wait for a frame. Evaluations and large hellos never delay other boxes' reports.

Such a report is *deferred*, and so is every later one of its lease until it has been sent. A report
of a box's connection keeps its order with all of that box's. The tenants take turns, and so
do the boxes of each.

Before that, joins and departures wait for the leader's window, with their boxes' later reports.
"""

from collections import Counter, OrderedDict, deque
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lomara.protocol import link
from lomara.protocol.array_conversion import compact_arrays
from lomara.protocol.box import Evaluation, Release
from lomara.protocol.errors import LomaraError

# The leader applies a frame in one step. A frame exceeds each size by at most one report.
MAX_REPORTS_PER_FRAME = 2000
FRAME_BYTES = 64 * 1024
MAX_DEFERRED_REPORTS_PER_FRAME = 250
DEFERRED_FRAME_BYTES = 128 * 1024
MAX_ORDINARY_HELLO_BYTES = 8 * 1024
# One box's unsent reports. It fits an evaluation with arrays for each of MAX_HELD_COUNT leases.
MAX_BOX_BYTES = 5 * 2**20
MAX_QUEUED_BYTES = 256 * 2**20
MAX_TENANT_RECORD_COUNT = 100_000  # Bounds those of leases whose boxes never report.

_encode = msgspec.msgpack.Encoder().encode


class _Item(NamedTuple):
    encoded: bytes
    source: str  # The box, or for a mean its task. Empty for the worker's own reports.
    is_bulk: bool
    lease: str = ""  # Empty if the report affects every lease of its source.
    connection: int | None = None  # Of a join or a departure.
    tenant: str = ""  # Of an evaluation, if this worker has delivered its grant.


class FrameContent(NamedTuple):
    reports: list[msgspec.Raw]
    deferred_bytes: int
    join_count: int  # The joins and departures that have entered the window.


def _create_item(report: link.Report) -> _Item:
    if isinstance(report, link.BoxSent):
        message = report.message
        if isinstance(message, Evaluation) and message.arrays:
            report = link.BoxSent(replace(message, arrays=compact_arrays(message.arrays)))
        box = message.lease.rpartition(":")[0]
        return _Item(_encode(report), box, isinstance(message, Evaluation), message.lease)
    encoded = _encode(report)
    if isinstance(report, link.BoxJoined):
        is_bulk = len(encoded) > MAX_ORDINARY_HELLO_BYTES
        return _Item(encoded, report.hello.box, is_bulk, connection=report.connection)
    if isinstance(report, link.BoxLeft):
        return _Item(encoded, report.box, False, connection=report.connection)
    if isinstance(report, link.EvaluationHeld):
        return _Item(encoded, report.lease.rpartition(":")[0], False, report.lease)
    if isinstance(report, link.EvaluationsPooled):
        return _Item(encoded, f"task {report.task}", True)
    return _Item(encoded, "", False)


def _ends_evaluation(report: link.Report) -> bool:
    return isinstance(report, link.BoxSent) and isinstance(report.message, Evaluation | Release)


class ReportQueue:
    def __init__(self) -> None:
        self._waiting: OrderedDict[str, deque[_Item]] = OrderedDict()  # For the window, by box.
        self._items: deque[_Item] = deque()
        self._deferred: dict[str, deque[_Item]] = {}  # By source.
        # Each source of _deferred, by the tenant of its first item.
        self._turns: OrderedDict[str, deque[str]] = OrderedDict()
        self._tenants: OrderedDict[str, str] = OrderedDict()  # By evaluation lease.
        self._deferred_counts: Counter[tuple[str, str]] = Counter()  # By source and lease.
        self._source_bytes: Counter[str] = Counter()
        self._total_bytes = 0
        self.report_count = 0

    def has_reports(self, max_deferred_bytes: int, max_join_count: int) -> bool:
        """Whether take_reports has anything to do."""
        return bool(
            self._items
            or (self._deferred and max_deferred_bytes > 0)
            or (self._waiting and max_join_count > 0)
        )

    def check_space(self, box: str) -> None:
        """Call before adding a box's evaluation or hello."""
        if (size := self._source_bytes[box]) > MAX_BOX_BYTES:
            message = f"{size} bytes of this box's messages are waiting for the leader"
            raise LomaraError("overloaded", message)
        if self._total_bytes > MAX_QUEUED_BYTES:
            message = f"{self._total_bytes} bytes of messages are waiting for the leader"
            raise LomaraError("overloaded", message)

    def record_evaluation_grant(self, lease: str, tenant: str) -> None:
        self._tenants[lease] = tenant
        if len(self._tenants) > MAX_TENANT_RECORD_COUNT:
            self._tenants.popitem(last=False)

    def add_report(self, report: link.Report) -> None:
        item = _create_item(report)
        if item.lease in self._tenants and _ends_evaluation(report):
            item = item._replace(tenant=self._tenants.pop(item.lease))
        waiting = self._waiting.get(item.source)
        if (
            waiting
            and isinstance(report, link.BoxLeft)
            and waiting[-1].connection == item.connection
        ):
            self._count_item(waiting.pop(), -1)  # The leader need not learn of this connection.
            if not waiting:
                del self._waiting[item.source]
            return
        if waiting or item.connection is not None:
            self._waiting.setdefault(item.source, deque()).append(item)
        else:
            self._items.append(item)
        self._count_item(item, 1)

    def _admit_joins(self, max_count: int) -> int:
        count = 0
        while self._waiting and count < max_count:
            source, items = self._waiting.popitem(last=False)
            self._items.append(items.popleft())
            count += 1
            while items and items[0].connection is None:
                self._items.append(items.popleft())
            if items:
                self._waiting[source] = items
        return count

    def take_reports(self, max_deferred_bytes: int, max_join_count: int) -> FrameContent:
        join_count = self._admit_joins(max_join_count)
        reports: list[msgspec.Raw] = []
        size = 0
        while self._items and len(reports) < MAX_REPORTS_PER_FRAME and size < FRAME_BYTES:
            item = self._items.popleft()
            if item.is_bulk or self._follows_deferred_item(item):
                if item.source not in self._deferred:
                    self._turns.setdefault(item.tenant, deque()).append(item.source)
                self._deferred.setdefault(item.source, deque()).append(item)
                self._deferred_counts[item.source, item.lease] += 1
            else:
                size += self._take_item(item, reports)
        size, max_size = 0, min(max_deferred_bytes, DEFERRED_FRAME_BYTES)
        max_count = len(reports) + MAX_DEFERRED_REPORTS_PER_FRAME
        while self._deferred and len(reports) < max_count and size < max_size:
            tenant, sources = self._turns.popitem(last=False)
            items = self._deferred.pop(source := sources.popleft())
            if sources:
                self._turns[tenant] = sources
            size += self._take_deferred_item(items.popleft(), reports)
            # The release follows its evaluation at once, so that the box's slot is free.
            while items and not items[0].is_bulk and len(reports) < max_count:
                if size >= DEFERRED_FRAME_BYTES:
                    break
                size += self._take_deferred_item(items.popleft(), reports)
            if items:
                self._deferred[source] = items
                self._turns.setdefault(items[0].tenant, deque()).append(source)
        return FrameContent(reports, size, join_count)

    def _follows_deferred_item(self, item: _Item) -> bool:
        source, counts = item.source, self._deferred_counts
        return source in self._deferred and (
            not item.lease or (source, item.lease) in counts or (source, "") in counts
        )

    def _take_deferred_item(self, item: _Item, reports: list[msgspec.Raw]) -> int:
        key = item.source, item.lease
        self._deferred_counts[key] -= 1
        if not self._deferred_counts[key]:
            del self._deferred_counts[key]
        return self._take_item(item, reports)

    def _take_item(self, item: _Item, reports: list[msgspec.Raw]) -> int:
        reports.append(msgspec.Raw(item.encoded))
        self._count_item(item, -1)
        return len(item.encoded)

    def _count_item(self, item: _Item, sign: int) -> None:
        self.report_count += sign
        self._total_bytes += sign * len(item.encoded)
        self._source_bytes[item.source] += sign * len(item.encoded)
        if not self._source_bytes[item.source]:
            del self._source_bytes[item.source]
