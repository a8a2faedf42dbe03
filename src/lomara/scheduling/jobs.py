"""The scheduler's view of one job."""

import dataclasses
import math
from collections import Counter

from lomara.core.jobs.demand import get_open_version
from lomara.core.jobs.members import count_member_boxes
from lomara.core.jobs.quantization import count_upload_bytes
from lomara.core.rounds.sealing import MAX_ROUND_FACTOR, get_end_time
from lomara.core.state import ClusterState, Job, Lease
from lomara.core.updates.unacknowledged import list_blocked_leases
from lomara.protocol.box import Capacity, Release
from lomara.protocol.patches import estimate_download_bytes
from lomara.scheduling import policy
from lomara.scheduling.downloads import DownloadEstimates
from lomara.scheduling.elasticity import Elasticity
from lomara.scheduling.ledger import Ledger
from lomara.scheduling.requirements import MEGABITS_PER_BYTE, Requirements
from lomara.scheduling.supply import Supply
from lomara.scheduling.training_time import TrainingTime


class JobState:
    def __init__(self, job: Job, now: float) -> None:
        self.job = job
        self.index = -1  # In the list of jobs that can be leased.
        self.sequence = 0  # Increases in the order of Scheduler.jobs.
        self.is_pending = False
        self.is_waiting = False  # For members or unreadable blobs. It then has no entitlement.
        self.pending_since = now
        self.ledger = Ledger(now)
        self.lease_count = 0  # Running or suspended.
        self.evaluation_lease_count = 0  # Those of lease_count that do not train.
        # What it gains when the queued leases replace their predecessors. Both may be negative.
        self.queued_lease_count, self.queued_slot_count = 0, 0.0
        self.uploaded_boxes: dict[str, float] = {}  # The deadlines of updates without a receipt.
        self.uplink_mbps = 0.0  # The sum of its slices.
        self.charges = ((self, 1.0),)  # Shared by its leases.

        # From the spec.
        spec = job.spec
        download_bytes = estimate_download_bytes(job.download_bytes, spec.encoding)
        sizes = (download_bytes, job.expected_upload_bytes)
        self.requirements = Requirements(spec, job.tenants, job.tasks, *sizes)
        self.compute_units = spec.compute_units
        self.resources = spec.resources
        self.declared_uplink = spec.uplink_mbps or 0.0
        self.download_megabits = download_bytes * MEGABITS_PER_BYTE  # The mean over leases.
        self.downloads = DownloadEstimates(job)
        self.upload_megabits = job.expected_upload_bytes * MEGABITS_PER_BYTE
        # By box name, for the boxes whose last update was larger: its size over the expected one.
        self._upload_factors: dict[str, float] = {}
        self.has_rounds = spec.max_versions != 0  # Otherwise it only evaluates.
        self.min_updates = spec.min_updates if self.has_rounds else 0
        self._member_minimums: dict[str, int] = {}  # By task.
        self.is_synchronous = spec.max_staleness == 0 and self.has_rounds

        # From the rounds.
        self.open_time = job.open_round.open_time
        self.end_time = get_end_time(job)  # When the open round is due, if it has min_updates.
        self.commit_seconds = 0.0  # From the end of an upload to its acknowledgement.
        self.overtime_seconds = 0.0  # A lease may end this long after finish_time.
        self.grace_seconds = 0.0  # A long lease's deadline is up to this long after finish_time.
        self.oldest_base_version = 0  # The open round is the last one that accepts it.
        self.wait_check_time = now  # When to look for leases that the open round must wait for.
        self.revoked_seconds = 0.0  # Recent slot-seconds of its leases that were revoked.
        self.discard_times = (-math.inf, -math.inf)  # Of its last two aborts or changes.
        self.lag_factor = 1.0  # Its entitlement over the mean of its window, if that is more.
        self.round_seconds = spec.round_seconds  # Of the open round, with its delay.
        self.window_lag = (
            -math.inf
        )  # The shortfall so far in the window that ends after HORIZON_SECONDS.
        self.undelayed_seconds = 0.0  # started_seconds before the open round was extended.
        self.was_delayed = False  # Its previous round was.
        self.peer_wait_seconds = math.inf  # Until another delayed synchronous job's next version.
        self.opening_lag = 0.0  # lag_seconds at open_time.
        self.version_time = now  # When its next version is, or was, due.
        self.finish_time = now  # When a lease granted now must have ended.
        self.planned_end_time = math.inf  # See plan_end_time.
        self.max_delay_seconds = 0.0  # Its last round can wait this much longer.
        self.started_seconds = 0.0  # The device time of the leases granted since open_time.
        self._partner_count = 0  # See _count_sum_partners.

        # Estimates.
        self.training_time = TrainingTime(spec.train_seconds)
        self.elasticity = Elasticity(spec)
        self.lease_seconds = 0.0  # The mean that recent grants were planned to take.
        self.squared_seconds = 0.0  # The mean of their squares.
        self.duration_factor = 1.0  # The time that its leases took, over the planned time.
        self.grant_count = 0
        self.failure_count = 0  # Since the last acknowledged update.
        self.failed_boxes: set[str] = set()  # Those of failure_count.
        self.backoff_boxes: dict[str, None] = {}  # Those that may have the job in their `failures`.
        self.slow_import_seconds: dict[str, float] = {}  # By box. See record_slow_import.
        self.evaluation_seconds: float | None = None  # The run time of an evaluation lease.
        # By box: until then it prefers training, since evaluations have had half of its time.
        self.training_first_times: dict[str, float] = {}

        # From the plan.
        self.supply = Supply()
        self.slot_price: float | None = None  # The entitled slots that one more of its own costs.
        self.can_publish = True  # At least min_updates online boxes can run it.
        self.is_unsatisfiable = False  # It could not publish with its offline boxes either.
        self.loss_fraction = 0.0  # Of its device time, with vanished boxes.
        self.drf_share = 0.0  # Its DRF allocation over its entitlement.
        self.period_seconds = spec.round_seconds  # Longer if its rounds wait for min_updates.
        self.uplink_weight = 1.0  # See compute_part.
        self.least_slot_count = 1  # Per lease, for max_leases to permit the entitlement.
        self.paced_lease_count = math.inf
        self.server_lease_count = math.inf  # What the servers can take.

        # See lag.py.
        self.lag_seconds = self.projected_lag = 0.0
        self.totals = (0.0, 0.0)  # The ledger's, when lag_seconds was last updated.
        self.unit_slot_count = 1.0  # Slot-seconds over this are seconds of lag.
        self.due_seconds = self.quota_seconds = spec.round_seconds  # See count_slots.
        self.fills_fleet = self.is_contended = False  # See update_contention.
        self.contended_lag = 0.0  # The greatest shortfall so far of the windows that end soon.
        self.lag_error = 0.0  # A synchronous job's real shortfall in the round, less its lag's.
        self.elastic_lag = 0.0  # The part of project_elastic_lag that its present slots leave out.
        self.ending_slot_count = 0  # Of its uploads, after which no lease can enter the round.
        self.target_slot_count = self.priority = 0.0
        self.is_yielding = False  # See update_yielding.
        self.starvation_time = math.inf  # When it will have been under its floor for too long.

        # For dispatch.
        self.update_rate = self.slow_update_rate = 0.0  # Per window, of all and of slow leases.
        self.slow_box_weight = 1.0  # An update from a slow box counts this many times.
        self.is_open = self.is_deferred = False  # It takes another lease now; it was just refused.
        self.is_throttled = False  # It is deferred by a limit that does not apply to every job.
        self.is_below_limits = False  # It is open, or would be without pacing.
        self.search_count = 0  # The idle boxes that it has yet to examine. -1: all.
        self.waiting_boxes: set[str] = set()  # They keep a slot for its next version.
        self.conflicts: Counter[str] = Counter()  # How often each task's lease kept it off a box.

    def set_entitlement(self, slot_count: float, now: float) -> None:
        """The change does not apply to the part of the round that has passed."""
        change = slot_count - self.ledger.entitled_slot_count
        self.started_seconds += change * min(now - self.open_time, self.quota_seconds)
        self.ledger.set_entitlement(slot_count, now)

    def update_upload_size(self) -> bool:
        """Follow a `quantized` job's rate. Return whether `requirements` is out of date."""
        self.upload_megabits = self.job.expected_upload_bytes * MEGABITS_PER_BYTE
        return self.requirements.upload_bytes != self.job.expected_upload_bytes

    def get_upload_megabits(self, box_name: str) -> float:
        return self.upload_megabits * self._upload_factors.get(box_name, 1.0)

    def record_upload_size(self, lease: Lease, release: Release | None = None) -> None:
        """An update is larger with min_sum_size, and a `quantized` one also with more samples."""
        if not (lease.quantization or lease.is_native_forced or lease.box in self._upload_factors):
            return
        factor = count_upload_bytes(lease, release) / self.job.expected_upload_bytes
        if factor > policy.ESTIMATE_TOLERANCE:
            self._upload_factors[lease.box] = factor
        elif release is not None and release.outcome == "uploaded":
            self._upload_factors.pop(lease.box, None)

    def refresh_requirements(self) -> None:
        """Only between two solutions, because each finds a job's supply by its requirements."""
        if self.requirements.upload_bytes != (size := self.job.expected_upload_bytes):
            self.requirements = dataclasses.replace(self.requirements, upload_bytes=size)

    def update_times(self, state: ClusterState) -> None:
        job, spec, now = self.job, self.job.spec, state.time
        if job.open_round.open_time != self.open_time:
            self.wait_check_time = now
            self.was_delayed = self.is_delayed
            self.open_time, self.started_seconds = job.open_round.open_time, 0.0
            self.lag_seconds = min(self.lag_seconds + self.lag_error, policy.MAX_LAG_SECONDS)
            self.opening_lag, self.lag_error = max(self.lag_seconds, 0.0), 0.0
        self.downloads.update_chain(state, job)
        self._member_minimums = {x: state.tasks[x].spec.min_updates for x in job.tasks}
        self.end_time = get_end_time(job)
        if self.fills_rounds:  # Its delay only waits for the last uploads, and is not for leases.
            self.end_time = self.open_time + spec.round_seconds
        self.oldest_base_version = get_open_version(state, job) - 1 - spec.max_staleness
        self.round_seconds = max(spec.round_seconds, self.end_time - self.open_time)
        if now > self.open_time + spec.round_seconds:  # A gateway may hold one for min_sum_size.
            boxes, uploads = job.open_round.boxes, self.uploaded_boxes.items()
            if uploads and max(state.gateway_sites.values(), default=1) > 1:
                boxes = boxes | {lease.box for lease in list_blocked_leases(state, job)}
            self.uploaded_boxes = {x: time for x, time in uploads if time > now and x not in boxes}
        self._partner_count = _count_sum_partners(state, job) if now > self.end_time else 0
        self.version_time = self.open_time if job.sealed_round else self.end_time
        due_time = max(now, self.end_time)
        later_round_count = spec.max_staleness - (job.sealed_round is not None)
        margin = min(policy.COMMIT_SECONDS, policy.COMMIT_FRACTION * spec.round_seconds)
        if state.gateway_sites:  # All gateways then send a last sum at once.
            seconds = job.download_bytes / policy.SUM_BYTES_PER_SECOND
            max_seconds = policy.MAX_SUM_FRACTION * self.requirements.time_limit
            sum_seconds = min(state.clock.to_cluster_seconds(seconds), max_seconds)
            margin = max(policy.SAFE_MARGIN * margin, sum_seconds)
        self.commit_seconds = margin
        self.finish_time = due_time + later_round_count * spec.round_seconds - margin
        delay = 0.0 if later_round_count else due_time - self.open_time - spec.round_seconds
        self.max_delay_seconds = max((MAX_ROUND_FACTOR - 1) * spec.round_seconds - delay, 0.0)

    @property
    def train_seconds(self) -> float:
        """The estimate for the median box."""
        return self.training_time.seconds

    @property
    def accepts_lease(self) -> bool:
        """Whether max_leases and the servers allow another lease, of either kind."""
        count = self.lease_count
        is_below_limit = count < self.job.lease_limit
        return is_below_limit and count < self.server_lease_count and not self.is_deferred

    @property
    def runs_in_waves(self) -> bool:
        """Whether leases that start together also end together."""
        return (
            self.squared_seconds
            <= (1 + policy.MAX_WAVE_DEVIATION**2) * self.lease_seconds * self.lease_seconds
        )

    @property
    def needed_box_fraction(self) -> float:
        """The fraction of its boxes that it needs in each round."""
        seconds = self.supply.box_count * self.supply.slots_per_lease * self.lease_seconds
        return self.unit_slot_count * self.job.spec.round_seconds / (seconds + 1e-9)

    @property
    def is_periodic(self) -> bool:
        """Whether it is pending and synchronous, and has no target_updates to seal a round."""
        return self.is_synchronous and self.is_pending and not self.job.spec.target_updates

    @property
    def fills_rounds(self) -> bool:
        """Whether it is periodic, and can keep its slots until each seal by training longer."""
        return self.elasticity.is_adjustable and self.is_periodic

    @property
    def is_owed_max_leases(self) -> bool:
        max_slot_count = self.job.lease_limit * self.supply.slots_per_lease
        return self.unit_slot_count >= policy.PROMISED_SHARE * max_slot_count

    @property
    def is_delayed(self) -> bool:
        return self.end_time > self.open_time + self.job.spec.round_seconds

    @property
    def may_seal_early(self) -> bool:
        """Whether a lease can become stale long before its deadline."""
        return bool(self.job.spec.target_updates and not self.job.open_round.delayed_end_time)

    def compute_finish_time(self, base_version: int) -> float:
        """Return when a lease of `base_version` must end if it is not to use grace_seconds."""
        seconds, round_count = self.job.spec.round_seconds, base_version - self.oldest_base_version
        time = self.end_time + round_count * seconds if round_count else self.open_time + seconds
        return time - self.commit_seconds + self.overtime_seconds

    def compute_abort_time(self) -> float:
        """Return when a lease must end to escape an abort, once the job has had one."""
        job, seconds = self.job, self.job.spec.abort_seconds
        if not (seconds and job.abort_count) or self.count_missing_updates() <= 0:
            return math.inf
        return job.open_round.open_time + seconds - self.commit_seconds

    def is_round_late(self, now: float) -> bool:
        """Return whether the open round will wait for a lease that is granted now."""
        if now + self.lease_seconds < self.end_time:
            return False
        training_count = self.lease_count - self.evaluation_lease_count
        return int(self.count_missing_updates() * policy.OVER_SELECTION) > training_count

    def count_missing_updates(self) -> int:
        """A box without samples of a member does not count toward that member's minimum."""
        current = self.job.open_round
        required_count = max(self.min_updates, current.min_box_count)
        if missing_site_count := self.job.missing_site_count:
            required_count = max(required_count, current.box_count + missing_site_count)
        for name in current.empty_boxes:
            empty_count = current.box_count - count_member_boxes(current, name)
            minimum = max(self._member_minimums.get(name, 0), current.min_box_count)
            required_count = max(required_count, minimum + empty_count)
        if required_count > current.box_count:
            required_count += self._partner_count
        missing_count = required_count - current.box_count - len(self.uploaded_boxes)
        if self.job.quota is None or missing_count <= 0:
            return missing_count
        # Each cell leases its part of the boxes that the round could still get.
        fraction = self.job.quota.fraction
        if current.remote:
            own_count = self.count_available_boxes()
            fraction = own_count / max(own_count + current.remote.available_count, 1)
        return max(1, math.ceil(fraction * missing_count))

    def needs_other_site(self, site: str, now: float) -> bool:
        """Whether the open round is overdue, and only sites that it lacks can complete it."""
        current, missing_count = self.job.open_round, self.job.missing_site_count
        return (
            missing_count > 0
            and now >= self.end_time
            and current.box_count + missing_count >= max(self.min_updates, current.min_box_count)
            and site in current.all_sites
        )

    def count_available_boxes(self) -> int:
        """Count this cell's eligible boxes that the open round lacks."""
        return max(0, self.supply.box_count - len(self.job.open_round.boxes))

    @property
    def own_min_updates(self) -> float:
        """This cell's part of min_updates."""
        quota = self.job.quota
        return self.job.spec.min_updates * (quota.fraction if quota else 1)

    def update_can_publish(self) -> None:
        quota = self.job.quota
        has_boxes = self.supply.box_count >= max(self.min_updates, 1)
        self.can_publish = quota.can_publish if quota else has_boxes

    def count_lease_slots(self, capacity: Capacity) -> int:
        """A lease holds every slot of a box whose compute or uplink its declared slice fills."""
        is_full = self.compute_units >= capacity.compute_units
        return capacity.slot_count if is_full or self.declared_uplink >= capacity.uplink_mbps else 1


def _count_sum_partners(state: ClusterState, job: Job) -> int:
    """Return the further updates to allow for the sites with fewer leases than min_sum_size.

    Their gateways hold those updates, and drop them unless the rest of a sum arrives in time.
    """
    sizes = {site: size for site, size in state.gateway_sites.items() if size > 1}
    if not sizes:
        return 0
    names = job.leases.keys() - {lease.box for lease in list_blocked_leases(state, job)}
    counts = Counter(state.boxes[name].site for name in names)
    return sum(size - 1 for site, size in sizes.items() if 0 < counts[site] < size)
