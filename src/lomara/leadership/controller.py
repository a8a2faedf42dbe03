"""One replica: the state machine, and the decisions that it makes while it leads."""

import contextlib
import logging
from collections.abc import Callable, Iterable
from itertools import chain, islice

from lomara.core.commands import (
    AdvanceTime,
    ApplyMessages,
    ApplyReports,
    ChangeSlices,
    ChangeTask,
    ChangeWork,
    Command,
    CommitRound,
    EndSession,
    ExpireLeases,
    GrantLease,
    PreemptLease,
    PublishRound,
    ReconcileCopies,
    RemoveBoxes,
    RestoreBackup,
    SetMedians,
    SetQuotas,
    SetRemoteCounts,
    SetSiteRules,
    SetUnreadableBlobs,
    SplitJob,
    StartEpoch,
    StartSession,
    StopCancelledLeases,
)
from lomara.core.context import Context
from lomara.core.jobs.splits import plan_member_split
from lomara.core.machine import apply_command
from lomara.core.observer import ObserverPair
from lomara.core.state import ClusterState, Job, Lease, Round, Worker
from lomara.core.updates.norm_sample import MAX_SAMPLE_SIZE
from lomara.grouping.decision import decide_split, explain_split
from lomara.leadership.aggregation import AggregationDispatcher
from lomara.leadership.cells.links import CellLinks
from lomara.leadership.completion import RoundCompletion
from lomara.leadership.containment import contain_failure
from lomara.leadership.credit_allocation import CreditAllocator
from lomara.leadership.credits import CreditLedger
from lomara.leadership.deadlines import DeadlineTracker
from lomara.leadership.deletions import DeletionQueue
from lomara.leadership.evaluation_reports import filter_evaluations
from lomara.leadership.expiry import ExpiryQueue
from lomara.leadership.explanations import explain_share, measure_share
from lomara.leadership.formats import convert_to_stored_form, decode_snapshot, encode_snapshot
from lomara.leadership.grant_budget import GrantBudget
from lomara.leadership.grants import GrantWriter
from lomara.leadership.health import HealthMonitor
from lomara.leadership.new_blobs import NewBlobFilter
from lomara.leadership.offline_leases import generate_preemptions
from lomara.leadership.pools import WorkerPools
from lomara.leadership.relocation import LeaseRelocator
from lomara.leadership.repair import Redundancy, Repairer
from lomara.leadership.retirement import BoxRetirement
from lomara.leadership.scheduler_guard import SchedulerGuard
from lomara.leadership.sessions import SessionMonitor, create_directory
from lomara.leadership.unreadable_blobs import UnreadableBlobMonitor
from lomara.protocol.api import ServerResource, ShareStatus
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    AggregateRound,
    CopyLost,
    CopyProgress,
    CopyStored,
    DeleteBlobs,
    Directory,
    Inventory,
    JobComposed,
    LinkHello,
    Order,
    OrderFailed,
    ReportFrame,
    ReserveMembers,
    RoundAggregated,
    RoundPrepared,
    SumHeld,
    SumsCompacted,
    WorkerInfo,
)
from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig
from lomara.scheduling.scan_timer import ScanTimer, compute_scan_interval
from lomara.scheduling.scheduler import Scheduler

# Bounds the time of one plan() and the size of one log batch.
MAX_DECISIONS_PER_PLAN = 1000
MAX_SKIPPED_BOX_COUNT = 100
# Real seconds between the steps of the clock, and between the reviews of the rounds. Each visits
# every job.
CLOCK_SECONDS_PER_JOB = 0.0001
REVIEW_SECONDS_PER_JOB = 0.0001
MAX_SCAN_SECONDS = 0.2
# The reports that change the leader's own, unreplicated state.
_SOFT_REPORT_TYPES = frozenset(
    {OrderFailed, RoundAggregated, JobComposed, SumsCompacted, SumHeld, RoundPrepared}
    | {Inventory, CopyLost, CopyStored, CopyProgress, ReserveMembers}
)
_UNLOGGED_REPORT_TYPES = frozenset({Inventory, CopyProgress, SumHeld, RoundPrepared})
# These have no value from a request, so they can always be stored.
_FREQUENT_COMMAND_TYPES = frozenset(
    {AdvanceTime, ApplyReports, ApplyMessages, SetRemoteCounts}
    | {CommitRound, PublishRound}
    | {ChangeSlices, ChangeWork, GrantLease}
)
# These have several steps and no precondition, so an error in one is not a refusal.
_UNCONDITIONAL_COMMAND_TYPES = frozenset(
    {AdvanceTime, ApplyReports, StartSession, EndSession, RemoveBoxes, RestoreBackup}
    | {ExpireLeases, PreemptLease, ReconcileCopies, SetSiteRules, StopCancelledLeases}
    | {SetUnreadableBlobs, ApplyMessages, SetMedians, SetQuotas, SetRemoteCounts, PublishRound}
)

logger = logging.getLogger(__name__)


def _is_displacement(decision: Command) -> bool:
    if type(decision) is ChangeSlices:
        return 0.0 in decision.uplink_mbps.values()
    return type(decision) is PreemptLease


class Controller:
    """A follower calls only `replay`. A leader calls the rest, then commits `take_output`.

    A leader applies each command before it commits, so after losing leadership its state may be
    ahead of the log, and it must be discarded.
    """

    def __init__(
        self,
        state: ClusterState,
        saved_scheduler: bytes | None = None,
        timing: TimingConfig = DEFAULT_TIMING,
    ) -> None:
        self.state = state
        self.timing = timing
        self.scheduler_guard = SchedulerGuard(state, saved_scheduler)
        self.credits = CreditLedger(state)
        self._deadlines = DeadlineTracker(state)
        observer = ObserverPair(ObserverPair(self.scheduler_guard, self.credits), self._deadlines)
        self._context = Context(state, observer)
        self.box_table = self._context.box_table
        self._commands: list[Command] = []
        self._granted: list[Lease] = []
        self._directory: Directory | None = None
        self._new_links: set[str] = set()  # The workers that connected during the open batch.
        self._evaluated_splits: dict[str, int] = {}  # The round ID last judged, by job.
        self.expiry = ExpiryQueue(state)
        self._review_timer = ScanTimer(state, REVIEW_SECONDS_PER_JOB, MAX_SCAN_SECONDS)
        self._completion = RoundCompletion(state)
        self._retirement = BoxRetirement(state)
        self._grants = GrantWriter(state)
        self._grant_budget = GrantBudget(state)
        self._pools = WorkerPools(state, self.credits)
        self._allocator = CreditAllocator(state, self.credits, self.measure_share)
        self._relocator = LeaseRelocator(state, self.credits, self._choose_successor)
        self.sessions = SessionMonitor(state, timing)
        self.health = HealthMonitor(state)
        self._dispatcher = AggregationDispatcher(
            state, self._context.orders, self.credits, self._is_round_complete
        )
        self.preparer = self._dispatcher.preparer
        self._repairer = Repairer(self._context)
        self.inventories = self._repairer.inventories
        self._new_blobs = NewBlobFilter(state, self.inventories)
        self._unreadable_blobs = UnreadableBlobMonitor(state, self.inventories)
        self.deletions = DeletionQueue(state)
        self.cells = CellLinks(state, self.box_table, self.scheduler_guard, self.apply)
        self.has_more_decisions = False
        self.has_more_grants = False  # The last plan granted leases, and has more decisions.
        self.is_displacing = False  # Most of those leases replaced others, and filled no idle slot.

    @classmethod
    def load(cls, snapshot: bytes, timing: TimingConfig = DEFAULT_TIMING) -> "Controller":
        state, saved_scheduler = decode_snapshot(snapshot)
        return cls(state, saved_scheduler or None, timing)

    def save(self) -> bytes:
        saved_scheduler = b""
        with contextlib.suppress(LomaraError):
            saved_scheduler = self.scheduler.save()
        return encode_snapshot(self.state, saved_scheduler)

    @property
    def scheduler(self) -> Scheduler:
        return self.scheduler_guard.get_scheduler()

    def get_server_limit(self) -> ServerResource | None:
        """Return the servers' resource that limits the fleet. Only a leader knows it."""
        if self._allocator.resource:
            return self._allocator.resource
        if self._pools.get_withheld_job_names():
            return "spool"
        return "aggregations" if self._dispatcher.waiting_count else None

    def get_aggregation_failure(self, task_name: str) -> str:
        """Return why a worker last failed the task's next model. Only a leader knows it."""
        return self._dispatcher.get_failure(self.state.jobs[self.state.tasks[task_name].job])

    def measure_redundancy(self) -> Redundancy:
        """Count the blobs that lack confirmed copies. Only a leader has confirmations."""
        return self._repairer.measure_redundancy(self.sessions.get_responsive_workers())

    def explain_share(self, task_name: str) -> ShareStatus:
        share, allocator = self._query_share(explain_share, task_name), self._allocator
        if allocator.is_limited(job_name := self.state.tasks[task_name].job):
            share.reason = allocator.describe_limit(job_name)
        elif job_name in self._pools.get_withheld_job_names():
            share.reason = "some boxes wait for their gateways' spools; see `lomara gateways`"
        elif self._grant_budget.is_limited(job_name):
            share.reason = self._grant_budget.describe_limit(self.state.jobs[job_name])
        return share

    def measure_share(self, task_name: str) -> ShareStatus:
        """Like explain_share, without the reasons, which cost ten times as much as the figures."""
        return self._query_share(measure_share, task_name)

    def _query_share(
        self, query: Callable[[Scheduler, str], ShareStatus], task_name: str
    ) -> ShareStatus:
        """Answer even without a scheduler, so that the task that breaks it can be cancelled."""
        try:
            return query(self.scheduler, task_name)
        except LomaraError as error:
            return ShareStatus(0.0, 0.0, None, 0, error.message)

    def replay(self, commands: Iterable[Command]) -> None:
        """Apply a committed batch, without its orders."""
        for command in commands:
            apply_command(self._context, command)
            self._new_blobs.record_command(command)
        self._context.orders.clear()
        self._context.deleted_blob_ids.clear()
        self._context.resliced_boxes.clear()
        self.scheduler_guard.follow()

    def start_epoch(self, epoch: int, leader: str) -> None:
        self.apply(StartEpoch(epoch, leader))
        self._dispatcher.start_term()
        self.expiry.start_term()

    def apply(self, command: Command) -> None:
        """Raise LomaraError, and log nothing, if the command is refused.

        After any other exception the log cannot reproduce the state, which must be discarded.
        """
        if type(command) not in _FREQUENT_COMMAND_TYPES:
            command = convert_to_stored_form(command)
        self._new_blobs.remove_unconfirmed_nodes(command)
        try:
            apply_command(self._context, command)
        except LomaraError as error:
            if type(command) in _UNCONDITIONAL_COMMAND_TYPES:
                raise RuntimeError(f"{type(command).__name__} failed midway: {error}") from error
            raise
        self._commands.append(command)
        self._new_blobs.record_command(command)
        if type(command) is ChangeTask and command.action == "cancel":
            self.apply(StopCancelledLeases(command.task))

    def advance(self, now: float) -> None:
        step_seconds = compute_scan_interval(self.state, CLOCK_SECONDS_PER_JOB, MAX_SCAN_SECONDS)
        if now > self.state.get_time_after(step_seconds):
            self.sessions.discount_stall(now - self.state.time)
            self.apply(AdvanceTime(now, self.health.get_max_blob_horizon()))

    def connect(self, hello: LinkHello) -> str:
        """Resume or start the worker's session, and return its ID."""
        state, name = self.state, hello.info.name
        if hello.info.site and (cell := state.get_site_cell(hello.info.site)) != state.cell:
            raise LomaraError("unavailable", f"site {hello.info.site!r} belongs to cell {cell}")
        orders = self._context.orders
        worker = state.workers.get(name)
        if worker is None or worker.session != hello.session:
            # The time keeps IDs distinct when a restore from a backup repeats an epoch.
            session = f"{state.epoch}-{state.time!r}-{len(self._commands)}"
            self.apply(StartSession(hello.info, session))
            orders.pop(name, None)
        else:
            orders[name] += self._grants.create_repeated_orders(worker, hello.last_time)
        self._new_links.add(name)
        self.sessions.record_frame(name)
        self._dispatcher.record_connection(name, hello.aggregating_round_ids)
        if not hello.info.site:
            self._repairer.record_connection(hello.info)
        return state.workers[name].session

    def disconnect(self, info: WorkerInfo) -> None:
        """The session outlasts the link, but the node may now be losing its disk."""
        self.inventories.record_disconnection(info)

    def receive(self, worker_name: str, session: str, frame: ReportFrame) -> None:
        worker = self.state.workers.get(worker_name)
        if worker is None or worker.session != session:
            return
        if frame.credits is not None:
            self.credits.accounts[worker_name].update_credits(frame.credits)
            self.health.record_health(worker.info, frame.credits.health)
        self.health.round_trips.record_frame(worker.info.node, frame)
        self.sessions.record_frame(worker_name, frame.credits.queue_seconds if frame.credits else 0)
        if frame.sequence <= worker.last_sequence:
            return
        self.health.record_reports(frame.reports)
        reports = filter_evaluations(self.state, frame.reports)
        logged_reports = [x for x in reports if type(x) not in _UNLOGGED_REPORT_TYPES]
        self.apply(ApplyReports(worker_name, session, frame.sequence, logged_reports))
        for report in [report for report in frame.reports if type(report) in _SOFT_REPORT_TYPES]:
            if isinstance(report, OrderFailed):
                self._dispatcher.record_failure(worker_name, report)
            elif isinstance(report, RoundAggregated | JobComposed | SumsCompacted):
                self._dispatcher.record_result(worker_name, report)
            elif isinstance(report, SumHeld):
                with contain_failure("prediction of a round"):
                    self.preparer.record_sum(worker_name, report)
            elif isinstance(report, ReserveMembers):
                self.credits.gateway_leases.record_reservation(worker_name, report)
            elif isinstance(report, RoundPrepared):
                self.preparer.record_result(report)
            elif command := self._repairer.record_report(worker.info.node, report):
                self.apply(command)
                self._unreadable_blobs.request_scan()
            elif isinstance(report, CopyLost):
                self._unreadable_blobs.request_scan()

    def plan(self, should_stop: Callable[[], bool] = lambda: False) -> None:
        """Make the decisions that are due. Leasing ends early once should_stop() is true."""
        self.has_more_decisions = self.has_more_grants = False
        responsive_workers = self.sessions.get_responsive_workers()
        for worker_name in self.sessions.find_expired(responsive_workers):
            self.apply(EndSession(worker_name))
        if lease_ids := self.expiry.take_expired():
            self.apply(ExpireLeases(lease_ids))
        if box_names := self._retirement.find_retired_boxes():
            self.apply(RemoveBoxes(box_names))
        for command in self._unreadable_blobs.generate_commands():
            self.apply(command)
        self.cells.plan_counts()
        node_workers = self._pools.plan(self.health.select_workers(responsive_workers))
        if self._review_timer.try_start_scan():
            self._review_rounds(node_workers)
        self._publish_prepared_rounds()
        self._repairer.plan(responsive_workers)
        if self._allocator.plan(self._pools.list_workers()):
            self.scheduler.set_lease_limits(self._allocator.lease_limits)
            self._free_spool()
        for move in self._relocator.generate_moves(self.health.excluded_nodes):
            if self._apply_decision(move):
                self._granted.append(self.credits.accounts[move.upload_worker].leases[move.lease])
        self.plan_leases(should_stop)
        self.cells.plan_quotas()
        self.has_more_decisions |= self.cells.has_pending_step

    def _free_spool(self) -> None:
        job_names = [
            *self._allocator.get_limited_job_names(),
            *self._pools.get_withheld_job_names(),
        ]
        for preemption in generate_preemptions(self.state, self._pools.list_workers(), job_names):
            self.apply(preemption)

    def _review_rounds(self, node_workers: dict[str, Worker]) -> None:
        self._plan_splits()
        complete_rounds = []
        with contain_failure("search for complete rounds"):
            complete_rounds = self._completion.find_complete_rounds(self.scheduler)
        for complete_round in self.cells.select_complete_rounds(complete_rounds):
            self.apply(complete_round)
        with contain_failure("assignment of aggregations"):
            self._dispatcher.plan(node_workers, self.sessions.linked_workers)

    def _is_round_complete(self, job: Job, predicted: Round) -> bool:
        return self._completion.is_complete(self.scheduler, job, predicted)

    def _publish_prepared_rounds(self) -> None:
        for worker_name, command in self.preparer.generate_commands():
            result = command.result
            try:
                self.apply(command)
            except LomaraError as error:
                logger.info("%s, so they are stored", error.message)
                continue
            self._dispatcher.record_result(worker_name, result)
            # The order that the result answers may still await its commit.
            orders = self._context.orders[worker_name]
            orders[:] = [
                order
                for order in orders
                if not (type(order) is AggregateRound and order.inputs.round_id == result.round_id)
            ]

    def _choose_successor(self, job: Job, lease: Lease) -> str | None:
        return self._pools.choose_successor(self.state.boxes[lease.box], lease.upload_bytes)

    def _choose_upload_worker(self, job: Job, grant: GrantLease) -> str | None:
        worker_name = self._pools.choose_worker(
            job,
            self.state.boxes[grant.box],
            grant.uplink_mbps,
            is_training=grant.evaluation is None,
        )
        if worker_name and not grant.predecessor_id:  # A queued lease's download is not due yet.
            self.credits.accounts[worker_name].record_grant()
        return worker_name

    def _plan_splits(self) -> None:
        for job in self.state.list_active_jobs():
            if split := plan_member_split(self.state, job):
                self._apply_decision(split)
        for job in [job for job in self.state.list_active_jobs() if job.summaries]:
            round_id = (job.sealed_round or job.open_round).id
            if self._evaluated_splits.get(job.name) == round_id:
                continue
            self._evaluated_splits[job.name] = round_id
            split = None
            with contain_failure("split decision"):
                if groups := decide_split(list(job.tasks), job.summaries):
                    split = SplitJob(groups, explain_split(job.tasks, job.summaries, groups))
            if split:
                self._apply_decision(split)

    def _apply_decision(self, decision: Command) -> bool:
        """Skip a refused decision, which would otherwise end every plan at the same point."""
        try:
            self.apply(decision)
        except LomaraError as error:
            self.scheduler_guard.record_refusal(error)
            return False
        return True

    def plan_leases(self, should_stop: Callable[[], bool]) -> None:
        """Continue the leasing of the last plan(), whose other parts visit every job and worker."""
        self.has_more_decisions = self.has_more_grants = False
        state, scheduler, granted_count = self.state, self.scheduler, len(self._granted)
        skip_count = withheld_count = displaced_count = 0
        for decision in islice(self.scheduler_guard.plan(should_stop), MAX_DECISIONS_PER_PLAN):
            if not isinstance(decision, GrantLease):
                self._apply_decision(decision)
                displaced_count += _is_displacement(decision)
                if isinstance(decision, PreemptLease) and should_stop():
                    break
                continue
            job, box = state.jobs[decision.job], state.boxes[decision.box]
            if not self._grant_budget.has_budget(job):
                scheduler.throttle_job(job)
                continue
            upload_worker = self._choose_upload_worker(job, decision)
            if upload_worker is None and self._pools.is_limited_by_site(job, box):
                # One site's spool must not defer the job at the others.
                scheduler.request_substitute(self._pools.compute_max_substitute_bytes(job, box))
                withheld_count += 1
                if withheld_count > MAX_SKIPPED_BOX_COUNT and should_stop():
                    break
                continue
            if upload_worker is None:
                self._allocator.record_refusal(job.name)
                # The credits that are left may be those of other boxes' workers.
                skip_count += 1
                if skip_count > MAX_SKIPPED_BOX_COUNT or not self._pools.has_credit(job):
                    scheduler.defer_job(job)
                continue
            decision.upload_worker = upload_worker
            supply = scheduler.jobs[job.name].supply
            decision.eligible_box_count = min(supply.box_count, MAX_SAMPLE_SIZE)
            if not self._apply_decision(decision):
                continue
            lease = next(reversed(state.boxes[decision.box].leases.values()))
            self._granted.append(lease)
            self._grant_budget.record_grant(job)
            self.expiry.add(lease)
            if should_stop():
                break
        self.has_more_decisions = scheduler.has_pending_work
        grant_count = len(self._granted) - granted_count
        self.has_more_grants = self.has_more_decisions and grant_count > 0
        self.is_displacing = 2 * displaced_count > grant_count

    @property
    def has_orders(self) -> bool:
        """Whether `take_output` has an order that should not wait for the next heartbeat."""
        context = self._context
        has_grants = bool(self._granted or context.resliced_boxes)
        orders = chain.from_iterable(context.orders.values())
        return (
            has_grants or self.cells.has_messages or not all(map(self.preparer.can_defer, orders))
        )

    def take_output(self) -> tuple[list[Command], dict[str, list[Order]]]:
        """Return the commands to commit, and the orders to send only after they commit."""
        context = self._context
        for worker_name, order in self._grants.create_orders(self._granted, context.resliced_boxes):
            context.orders[worker_name].append(order)
        self._granted.clear()
        context.resliced_boxes.clear()
        directory = create_directory(self.state, self.sessions.get_peer_timeout_seconds())
        directory.excluded_nodes = self.health.list_excluded_aggregators()
        if directory.excluded_nodes:
            linked = self.inventories.group_linked_workers(self.sessions.get_responsive_workers())
            if nodes := self.health.list_alternative_nodes(linked):
                directory.has_alternative_node = True
                directory.overdue_sum_sizes = self.health.list_overdue_sizes(nodes)
        recipients = sorted(self._new_links) if directory == self._directory else self.state.workers
        for worker_name in recipients:
            context.orders[worker_name].insert(0, directory)
        if directory.gateways:
            changes, complete = self._deadlines.take_changes(), self._deadlines.get_complete_order()
            for info in directory.gateways:
                if deadlines := complete if info.name in self._new_links else changes:
                    context.orders[info.name].insert(0, deadlines)
        self._directory, self._new_links = directory, set()
        deletion = DeleteBlobs(self.deletions.take_due_ids(context.deleted_blob_ids))
        context.deleted_blob_ids = []
        if deletion.blob_ids:
            for info in directory.workers:
                context.orders[info.name].append(deletion)
        commands, self._commands = self._commands, []
        orders = dict(context.orders)
        context.orders.clear()
        return commands, orders
