"""The evaluations that a gateway's worker holds for a site with min_sum_size."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import islice, zip_longest

from msgspec import Struct
from msgspec.structs import replace

from lomara.aggregator.tickets import Ticket
from lomara.gateway.privacy import pool_evaluations
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_pool_id, get_task_key
from lomara.protocol.link import DueEvaluations, EvaluationsPooled, Report
from lomara.protocol.values import parse_lease_id
from lomara.transport.messages import PutEvaluations

# A pool can wait indefinitely for further boxes, so only their number is bounded.
MAX_POOL_COUNT = 4096


class SavedPool(Struct):
    pool_id: str
    task: str
    ticket: str
    evaluations: dict[str, Evaluation]  # By box.


@dataclass
class _Pool:
    task: str
    ticket: Ticket  # Of the latest evaluation.
    evaluations: dict[str, Evaluation] = field(default_factory=dict)  # By box.


class HeldEvaluations:
    """Reports an evaluation in at most one mean: when it is due, with min_sum_size boxes."""

    def __init__(self, min_sum_size: int, send_report: Callable[[Report], None]) -> None:
        self.min_sum_size = min_sum_size
        self.added = asyncio.Event()  # Set with each addition.
        # Pool IDs for PoolSaver. Nothing leaves a pool while it is in saved_ids.
        self.saved_ids: set[str] = set()
        self.changed_ids: dict[str, None] = {}  # Ordered.
        self.due_saved_ids: set[str] = set()  # Only their files prevent their reports.
        self.has_due_saved_pool = asyncio.Event()
        self._send_report = send_report
        self._pools: dict[str, _Pool] = {}  # Least recently used first.
        self._due: dict[str, DueEvaluations] = {}
        # Of pools that are still due, so the leader may not have committed them.
        self._sent_reports: list[EvaluationsPooled] = []
        self._previous_session_reports: list[EvaluationsPooled] = []

    @property
    def is_empty(self) -> bool:
        return not self._pools

    def add_evaluation(self, ticket: Ticket, evaluation: Evaluation) -> None:
        for task in ticket.tasks:
            part = replace(evaluation, scalars={task: evaluation.scalars.get(task, {})})
            if evaluation.member_sample_counts:
                part.member_sample_counts = {task: evaluation.get_sample_count(task)}
            self.add_to_pool(ticket, task, [part])

    def add_to_pool(self, ticket: Ticket, task: str, evaluations: Sequence[Evaluation]) -> None:
        """`ticket` is that of any lease of the pool."""
        task_ids = dict(zip_longest(ticket.tasks, ticket.task_ids, fillvalue=""))
        if task not in task_ids:
            raise LomaraError("invalid", f"{task=} is not a task of lease {ticket.lease}")
        task_key = get_task_key(task, task_ids[task])
        pool_id = get_pool_id(ticket.site, task_key, ticket.base_version, ticket.lease)
        pool = self._pools[pool_id] = self._pools.pop(pool_id, _Pool(task, ticket))
        pool.ticket = ticket
        pool.evaluations |= {parse_lease_id(x.lease)[0]: x for x in evaluations}
        self.changed_ids[pool_id] = None
        if len(self._pools) > MAX_POOL_COUNT:
            del self._pools[oldest_id := next(iter(self._pools))]
            self.changed_ids[oldest_id] = None
        if pool_id in self._due:
            self._report_pool(self._due[pool_id])
        self.added.set()

    def select_pool_id(self) -> str:
        """Return the most recently used pool, preferably an unsaved one. There must be one."""
        unsaved_ids = (x for x in reversed(self._pools) if x not in self.saved_ids)
        return next(unsaved_ids, None) or next(reversed(self._pools))

    def take_evaluations(self, pool_id: str, max_count: int) -> PutEvaluations | None:
        """Remove up to max_count evaluations of an unsaved pool, unless it is gone."""
        if (pool := self._pools.get(pool_id)) is None:
            return None
        evaluations = self._remove_evaluations(pool_id, list(islice(pool.evaluations, max_count)))
        return PutEvaluations(pool.ticket.text, pool.task, evaluations)

    def _remove_evaluations(self, pool_id: str, box_names: list[str]) -> list[Evaluation]:
        assert pool_id not in self.saved_ids
        pool = self._pools[pool_id]
        evaluations = list(map(pool.evaluations.pop, box_names))
        if not pool.evaluations:
            del self._pools[pool_id]
        return evaluations

    def get_pool(self, pool_id: str) -> SavedPool | None:
        pool = self._pools.get(pool_id)
        return SavedPool(pool_id, pool.task, pool.ticket.text, pool.evaluations) if pool else None

    def restore_pool(self, saved: SavedPool, ticket: Ticket) -> None:
        pool = self._pools.setdefault(saved.pool_id, _Pool(saved.task, ticket))
        pool.evaluations |= saved.evaluations
        self.saved_ids.add(saved.pool_id)

    def record_deletion(self, pool_id: str) -> None:
        """Call once the pool has no file."""
        self.saved_ids.discard(pool_id)
        self.due_saved_ids.discard(pool_id)
        if pool_id in self._due:
            self._report_pool(self._due[pool_id])

    def record_new_session(self) -> None:
        """The link has dropped its uncommitted reports. The next due list shows which they were."""
        self._previous_session_reports += self._sent_reports
        self._sent_reports = []

    def set_due_evaluations(self, due: Sequence[DueEvaluations]) -> None:
        self._due = {item.pool_id: item for item in due}
        self._sent_reports = list(filter(self._is_report_due, self._sent_reports))
        for report in filter(self._is_report_due, self._previous_session_reports):
            self._send_mean(report)  # The same mean reveals nothing new.
        self._previous_session_reports = []
        for item in due:
            self._report_pool(item)

    def _is_report_due(self, report: EvaluationsPooled) -> bool:
        due = self._due.get(report.pool_id)
        box_names = {parse_lease_id(item.lease)[0] for item in report.evaluations}
        return due is not None and box_names.issubset(due.boxes)

    def _send_mean(self, report: EvaluationsPooled) -> None:
        self._sent_reports.append(report)
        self._send_report(report)

    def _report_pool(self, due: DueEvaluations) -> None:
        if (pool := self._pools.get(due.pool_id)) is None:
            return
        box_names = {
            name
            for name in pool.evaluations.keys() & due.boxes
            if pool.evaluations[name].lease not in due.cancelled_leases
        }
        if len(box_names) < self.min_sum_size or not box_names.issuperset(due.required_boxes):
            return
        if due.pool_id in self.saved_ids:
            self.due_saved_ids.add(due.pool_id)
            self.has_due_saved_pool.set()
            return
        evaluations, ticket = self._remove_evaluations(due.pool_id, sorted(box_names)), pool.ticket
        counts = ticket.max_sample_counts or (ticket.max_sample_count,) * len(ticket.tasks)
        limits = {pool.task: counts[ticket.tasks.index(pool.task)]}
        pooled = pool_evaluations(evaluations, limits, ticket.scalars, self.min_sum_size)
        self._send_mean(EvaluationsPooled(due.pool_id, pooled))
