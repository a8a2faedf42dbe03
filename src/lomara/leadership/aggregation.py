"""Assigning each job's accumulation, compaction and aggregation to a worker."""

import logging
from collections import Counter, defaultdict
from collections.abc import Collection, Set
from dataclasses import dataclass, field

from lomara.core.state import ClusterState, Job, Worker
from lomara.leadership.compaction import is_compaction_due
from lomara.leadership.credits import CreditLedger
from lomara.leadership.preparation import CompletionTest, RoundPreparer
from lomara.leadership.round_orders import create_composition, create_inputs
from lomara.leadership.routing import assign_reducers
from lomara.protocol.link import (
    AccumulateSums,
    AggregateRound,
    CompactSums,
    ComposeJob,
    JobComposed,
    Order,
    OrderFailed,
    RoundAggregated,
    SumsCompacted,
)
from lomara.protocol.placement import rank_workers

# AccumulateSums lists every sum of the round, so beyond these limits it is sent once per interval.
MIN_IMMEDIATE_MODEL_BYTES = 10**6
MAX_IMMEDIATE_SUM_COUNT = 64
# Real seconds.
PREAGGREGATION_INTERVAL_SECONDS = 2.0
# Small sums are quick to add at the seal, and many to list. The requests cost more than the sums.
SMALL_SUM_INTERVAL_SECONDS = 10.0
DELAY_SECONDS_PER_SMALL_SUM = 0.015
# Of one plan's preaggregations, beyond which the other jobs wait. A new leader finds all jobs due.
MAX_LISTED_SUM_COUNT = 2000
# Likewise, of the sums and updates in its final orders. That is about 30 ms of work.
MAX_FINAL_ITEM_COUNT = 20_000
RETRY_DELAY_SECONDS = 0.2
ORDER_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


@dataclass
class Assignment:
    """What the job's worker has been told. Rounds are identified by their IDs."""

    worker: str
    start_time: float  # No order is sent earlier.
    # The AggregateRound or ComposeJob in progress.
    final_round_id: int = 0
    final_order_time: float = 0.0
    preaggregated: tuple[int, int] = (0, 0)  # (round ID, end index)
    next_preaggregation_time: float = 0.0
    compacting: tuple[int, int] = (0, 0)
    compaction_order_time: float = 0.0
    failed_workers: set[str] = field(default_factory=set)
    round_id: int = 0  # The round in progress, during which the job does not move voluntarily.


def _has_final_order(state: ClusterState, job: Job) -> bool:
    """Whether a job that lacks its model, or has a sealed round, waits for this cell's workers."""
    sealed = job.sealed_round
    if state.is_root:
        return job.model_id is None or (sealed is not None and not sealed.awaited_cells)
    return job.model_id is not None and sealed is not None and not sealed.is_sent


def _is_result_missing(
    state: ClusterState, job: Job, report: RoundAggregated | JobComposed | SumsCompacted
) -> bool:
    """Whether the round that the report is for still needs what the report had."""
    if not isinstance(report, SumsCompacted):
        return True
    if (sealed := job.sealed_round) is None:
        return any(item.end_index < report.end_index for item in job.open_round.sums)
    is_part_awaited = not (state.is_root or sealed.is_sent)
    return is_part_awaited and report.end_index == sealed.sums[-1].end_index


def _is_compacting(job: Job, assignment: Assignment) -> bool:
    current = job.open_round
    return bool(current.sums) and assignment.compacting > (current.id, current.sums[0].end_index)


class AggregationDispatcher:
    def __init__(
        self,
        state: ClusterState,
        orders: defaultdict[str, list[Order]],
        credits: CreditLedger,
        is_complete: CompletionTest = lambda job, predicted: False,
    ) -> None:
        self._state = state
        self._orders = orders
        self._credits = credits
        self.preparer = RoundPreparer(state, self._find_idle_reducer, is_complete)
        self._workers: dict[str, Worker] = {}  # As in the last plan.
        self.waiting_count = 0  # Of the aggregations that the last plan found no credit for.
        self._assignments: dict[str, Assignment] = {}
        self._failures: dict[str, OrderFailed] = {}  # The last of each job's final orders.
        self._preferred_workers: dict[str, str] = {}  # By job name.
        self._preference_worker_names: set[str] = set()
        self._are_preferences_current = False  # They have been refreshed in this plan.
        # A worker that has not connected in this term may be aggregating one of these rounds.
        self._inherited_job_names: dict[int, str] = {}  # By round ID.

    def start_term(self) -> None:
        self._inherited_job_names = {
            (job.sealed_round or job.open_round).id: job.name
            for job in self._state.jobs.values()
            if job.model_id is None or job.sealed_round
        }

    def record_connection(self, worker_name: str, aggregating_round_ids: Collection[int]) -> None:
        """Orders sent to the worker may be lost. It keeps an earlier leader's aggregations."""
        now = self._state.time
        for job_name, assignment in self._assignments.items():
            if assignment.worker == worker_name:
                self._assignments[job_name] = Assignment(worker_name, now)
        for round_id in self._inherited_job_names.keys() & aggregating_round_ids:
            job_name = self._inherited_job_names.pop(round_id)
            self._assignments[job_name] = Assignment(worker_name, now, round_id=round_id)

    def record_failure(self, worker_name: str, report: OrderFailed) -> None:
        for job_name, assignment in self._assignments.items():
            round_ids = (assignment.final_round_id, assignment.compacting[0])
            if assignment.worker == worker_name and report.round_id in round_ids:
                logger.warning("job %s failed on %s: %s", job_name, worker_name, report.message)
                assignment.failed_workers.add(worker_name)
                if report.round_id == assignment.final_round_id:
                    self._failures[job_name] = report

    def get_failure(self, job: Job) -> str:
        """Return the last error of the job's pending composition or aggregation, if any."""
        report, current = self._failures.get(job.name), job.sealed_round or job.open_round
        return report.message if report and report.round_id == current.id else ""

    def record_result(
        self, worker_name: str, report: RoundAggregated | JobComposed | SumsCompacted
    ) -> None:
        """Call after the state machine has applied `report`. A result that it discarded failed."""
        state = self._state
        if isinstance(report, SumsCompacted):  # It names no job.
            jobs = state.list_active_jobs()
        else:
            jobs = [state.jobs[report.job]] if report.job in state.jobs else []
        for job in jobs:
            current = job.sealed_round or job.open_round
            if current.id == report.round_id and _is_result_missing(state, job, report):
                message = f"its {type(report).__name__} was refused, because too few copies count"
                self.record_failure(worker_name, OrderFailed(report.round_id, message))

    def _find_idle_reducer(self, job: Job) -> str | None:
        """Return None if a prediction could delay a sealed round, or a compaction could void it."""
        if self.waiting_count or not self._workers or self._inherited_job_names:
            return None
        self._are_preferences_current = False
        assignment = self._get_assignment(job, self._workers)
        if self._state.time < assignment.start_time or _is_compacting(job, assignment):
            return None
        return assignment.worker

    def plan(self, workers: dict[str, Worker], linked_workers: Set[str]) -> None:
        """`workers` may have aggregations, and linked_workers have connected in this term."""
        state, self._workers = self._state, workers
        if not workers:
            return
        jobs = {job.name: job for job in state.list_active_jobs()}
        for job_name in [name for name in self._assignments if name not in jobs]:
            del self._assignments[job_name]
            self._failures.pop(job_name, None)
        self.preparer.remove_ended_rounds(jobs)
        self._are_preferences_current = False
        if self._inherited_job_names and linked_workers >= workers.keys():
            self._inherited_job_names.clear()
        aggregation_counts: Counter[str] = Counter()  # Of those in progress, by worker.
        waiting: list[tuple[Job, Assignment]] = []
        open_jobs: list[tuple[Job, Assignment]] = []
        for job in jobs.values():
            round_id = (job.sealed_round or job.open_round).id
            is_final = job.model_id is None or job.sealed_round is not None
            if round_id in self._inherited_job_names or not (is_final or job.open_round.sums):
                continue
            if is_final and not _has_final_order(state, job):
                continue
            assignment = self._get_assignment(job, workers)
            if state.time < assignment.start_time:
                continue
            if not is_final:
                if not self.preparer.is_preparing(job.name):
                    open_jobs.append((job, assignment))
            elif assignment.final_round_id == round_id:
                aggregation_counts[assignment.worker] += 1
            else:
                waiting.append((job, assignment))
        self._start_preaggregations(open_jobs)
        self._start_aggregations(waiting, aggregation_counts)

    def _start_preaggregations(self, jobs: list[tuple[Job, Assignment]]) -> None:
        sum_count = 0
        for job, assignment in sorted(jobs, key=lambda item: item[1].next_preaggregation_time):
            if order := self._create_preaggregation(job, assignment):
                self._orders[assignment.worker].append(order)
                if (sum_count := sum_count + len(order.inputs.sums)) >= MAX_LISTED_SUM_COUNT:
                    return

    def _start_aggregations(
        self, waiting: list[tuple[Job, Assignment]], aggregation_counts: Counter[str]
    ) -> None:
        """A round that failed goes behind the others, so that it cannot keep them waiting."""
        self.waiting_count, item_count = len(waiting), 0
        waiting.sort(key=lambda item: max(item[0].open_round.open_time, item[1].start_time))
        for job, assignment in waiting:
            credits = self._credits.accounts[assignment.worker].credits
            if aggregation_counts[assignment.worker] < credits.aggregation_count:
                self.waiting_count -= 1
                aggregation_counts[assignment.worker] += 1
                if item_count >= MAX_FINAL_ITEM_COUNT:
                    continue
                if sealed := job.sealed_round:
                    item_count += len(sealed.sums) + self._state.is_root * len(sealed.entries)
                assignment.final_round_id = (job.sealed_round or job.open_round).id
                assignment.final_order_time = self._state.time
                order = self._create_final_order(job, assignment.worker)
                self._orders[assignment.worker].append(order)

    def _create_final_order(
        self, job: Job, worker_name: str
    ) -> AggregateRound | CompactSums | ComposeJob:
        if job.model_id is None or job.sealed_round is None:
            return create_composition(self._state, job)
        if self._state.is_root:
            return self.preparer.create_sealed_order(job, worker_name)
        return CompactSums(create_inputs(self._state, job, job.sealed_round), is_urgent=True)

    def _has_timed_out(self, order_time: float) -> bool:
        state = self._state
        return state.time > order_time + state.clock.to_cluster_seconds(ORDER_TIMEOUT_SECONDS)

    def _refresh_preferences(self, workers: dict[str, Worker]) -> None:
        """Only a new assignment needs them, so a burst of submissions does not rank every job."""
        if self._are_preferences_current:
            return
        self._are_preferences_current = True
        state = self._state
        names = {
            name for name, item in workers.items() if item.info.node not in state.draining_nodes
        }
        names = names or set(workers)
        model_sizes = {job.name: job.download_bytes for job in state.list_active_jobs()}
        if (
            names != self._preference_worker_names
            or model_sizes.keys() != self._preferred_workers.keys()
        ):
            self._preferred_workers = assign_reducers(model_sizes, names)
            self._preference_worker_names = names

    def _get_assignment(self, job: Job, workers: dict[str, Worker]) -> Assignment:
        """Within a round a job stays with its worker, because a move reassigns some of its sums."""
        state = self._state
        current = self._assignments.get(job.name)
        failed = current.failed_workers if current else set()
        round_id = (job.sealed_round or job.open_round).id
        is_ordered = current is not None and current.final_round_id == round_id
        if current and is_ordered and self._has_timed_out(current.final_order_time):
            failed.add(current.worker)
        is_usable = (
            current is not None and current.worker in workers and current.worker not in failed
        )
        if current and is_usable and current.round_id in (0, round_id):
            current.round_id = round_id
            return current
        if failed >= workers.keys():
            failed = set()
        self._refresh_preferences(workers)
        worker_name = self._preferred_workers[job.name]
        if worker_name in failed:
            worker_name = rank_workers(job.name, workers.keys() - failed)[0]
        if current and is_ordered:
            cause = "failed or timed out" if current.worker in workers else "is unresponsive"
            logger.info("job %s moves to %s: %s %s", job.name, worker_name, current.worker, cause)
        delay_seconds = (
            state.clock.to_cluster_seconds(RETRY_DELAY_SECONDS)
            if current and not is_usable
            else 0.0
        )
        assignment = Assignment(
            worker_name, state.time + delay_seconds, failed_workers=failed, round_id=round_id
        )
        self._assignments[job.name] = assignment
        return assignment

    def _create_preaggregation(
        self, job: Job, assignment: Assignment
    ) -> AccumulateSums | CompactSums | None:
        state, current = self._state, job.open_round
        position = (current.id, current.sums[-1].end_index)
        is_compacting = _is_compacting(job, assignment) and (
            not self._has_timed_out(assignment.compaction_order_time)
        )
        is_immediate = (
            job.download_bytes >= MIN_IMMEDIATE_MODEL_BYTES
            and len(current.sums) <= MAX_IMMEDIATE_SUM_COUNT
        )
        if (
            is_compacting
            or assignment.preaggregated == position
            or (not is_immediate and state.time < assignment.next_preaggregation_time)
        ):
            return None
        assignment.preaggregated = position
        interval = PREAGGREGATION_INTERVAL_SECONDS
        if job.download_bytes < MIN_IMMEDIATE_MODEL_BYTES:
            delay_seconds = DELAY_SECONDS_PER_SMALL_SUM * len(current.sums)
            interval = max(SMALL_SUM_INTERVAL_SECONDS, delay_seconds)
        assignment.next_preaggregation_time = state.get_time_after(interval)
        inputs = create_inputs(state, job, current)
        if is_compaction_due(state, job, inputs, assignment.worker, self._workers.values()):
            assignment.compacting, assignment.compaction_order_time = position, state.time
            return CompactSums(inputs)
        return AccumulateSums(inputs)
