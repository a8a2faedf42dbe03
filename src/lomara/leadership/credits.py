"""Each worker's credits, and the part that its running leases consume. See journal/credits.md."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from lomara.core.jobs.quantization import count_upload_bytes
from lomara.core.observer import StateObserver, StopReason
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.leadership.gateway_leases import GatewayLeases
from lomara.protocol.box import Release
from lomara.protocol.link import Credits
from lomara.protocol.patches import estimate_download_bytes
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.scheduling.policy import SAFE_MARGIN

_MIN_NOMINAL_FRACTION = 0.5  # Of a lease's nominal time. Honest leases seldom take less.
# The credits of a worker that has advertised none.
UNLIMITED_CREDITS = Credits(math.inf, math.inf, 2**31)
# Real seconds. A shorter lease counts as this long, which bounds a worker's queue by that time.
MIN_LEASE_SECONDS = 2.0
# A worker gets no grant while the leases whose downloads it has not started consume this much of
# its credits, and this much of its time. A burst of grants thus cannot outrun its measurements.
MAX_BACKLOG_LOAD = 0.05
MIN_BACKLOG_SECONDS = 1.0
# Some grants never lead to a download, so the backlog of a worker whose queue is shorter than
# IDLE_QUEUE_SECONDS decays by 1/e in this many real seconds.
IDLE_QUEUE_SECONDS = 0.2
BACKLOG_DECAY_SECONDS = 10.0
# Within this margin of its credits, the mean of a worker's pool decides instead. A lease that left
# its box's home worker for a slightly emptier one would cost a handshake when time is shortest.
POOLING_MARGIN = 0.3
# Whatever their rate, a worker may hold one sum's worth of leases that are at most this many real
# seconds of work. Granted in waves, they would make small sums, which cost more and so lower the
# credits further. See journal/update-cost.md.
BURST_LEASE_COUNT = 64
MAX_BURST_SECONDS = 15.0
# The running means cover about this many of a job's leases.
HISTORY_LENGTH = 100


@dataclass(slots=True)
class _JobUsage:
    """Estimates the mean duration of a job's leases. Times are cluster seconds."""

    job: Job
    first_start_time: float
    running_count: int = 0
    start_count: int = 0
    finished_count: int = 0
    nominal_seconds: float = 0.0  # The mean over grants, from the declared speeds.
    # Decaying totals over the finished leases.
    finished_seconds: float = 0.0
    finished_nominal_seconds: float = 0.0
    # What one running lease consumes, per real second.
    lease_rate: float = 0.0
    byte_rate: float = 0.0

    def update_rates(self, state: ClusterState) -> None:
        if self.finished_nominal_seconds:
            seconds = self.nominal_seconds * self.finished_seconds / self.finished_nominal_seconds
            # The first leases to finish are the shortest, or one box's false releases. Until enough
            # have, each of the others counts with its nominal time.
            if seconds < _MIN_NOMINAL_FRACTION * self.nominal_seconds:
                missing_fraction = 1 - self.finished_count / min(self.start_count, HISTORY_LENGTH)
                seconds += max(0.0, missing_fraction) * (self.nominal_seconds - seconds)
        else:
            seconds = max(self.nominal_seconds, state.time - self.first_start_time)
        self.lease_rate = 1 / max(state.clock.to_real_seconds(seconds), MIN_LEASE_SECONDS)
        download_bytes = estimate_download_bytes(self.job.download_bytes, self.job.spec.encoding)
        self.byte_rate = self.lease_rate * (download_bytes + self.job.expected_upload_bytes)


@dataclass(slots=True)
class Account:
    """One worker's credits and running leases."""

    credits: Credits = field(default_factory=lambda: UNLIMITED_CREDITS)
    leases: dict[str, Lease] = field(default_factory=dict)
    job_counts: Counter[str] = field(default_factory=Counter)
    lease_rate: float = 0.0
    byte_rate: float = 0.0
    backlog_count: float = 0.0  # Grants whose downloads the worker has not started.

    def update_credits(self, credits: Credits) -> None:
        count, previous_count = credits.download_count, self.credits.download_count
        if count is not None and previous_count is not None:
            self.backlog_count = max(0.0, self.backlog_count - max(0, count - previous_count))
        self.credits = credits

    def record_grant(self) -> None:
        self.backlog_count += self.credits.download_count is not None

    @property
    def pressure(self) -> float:
        """The greater of the load and the backlog, as a fraction of its limit."""
        load = self.load
        if not (self.leases and self.backlog_count):
            return load
        backlog_load = load * self.backlog_count / len(self.leases)
        backlog_seconds = load * self.backlog_count / self.lease_rate
        return max(
            load, min(backlog_load / MAX_BACKLOG_LOAD, backlog_seconds / MIN_BACKLOG_SECONDS)
        )

    @property
    def has_small_burst(self) -> bool:
        """Whether its leases cost mostly their bytes, and would soon end if all ran at once."""
        count, load = len(self.leases), self.load
        return (
            count < BURST_LEASE_COUNT
            and count * load < MAX_BURST_SECONDS * self.lease_rate
            and self.byte_rate / self.credits.bytes_per_second > load / 2
        )

    @property
    def load(self) -> float:
        """Leases and bytes share the worker's time, so their fractions add up."""
        credits = self.credits
        return (
            self.lease_rate / credits.leases_per_second + self.byte_rate / credits.bytes_per_second
        )


class CreditLedger(StateObserver):
    """A running lease consumes its cost divided by its job's mean lease duration (Little's law).

    Credits thus bound the steady load, and a fleet that fits them fills as fast as it downloads.
    Every replica counts the leases, and only the leader knows the credits.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self.accounts: defaultdict[str, Account] = defaultdict(Account)  # By worker name.
        self._usages: dict[str, _JobUsage] = {}  # By job name.
        self.max_pool_pressure = 1.0  # Higher while the limits of the jobs bound the mean load.
        # By site: the mean pressure of its workers, and for how many more calls it serves.
        self._pool_pressures: dict[str | None, tuple[float, int]] = {}
        self._refresh_time = state.time
        self.gateway_leases = GatewayLeases(state)
        for box in state.boxes.values():
            for lease in box.leases.values():
                if lease.running:
                    self.on_lease_started(lease)

    def has_credit(self, worker_name: str, upload_bytes: int) -> bool:
        account = self.accounts[worker_name]
        return self.has_spool(worker_name, upload_bytes) and (
            account.has_small_burst
            or (pressure := account.pressure) < 1 - POOLING_MARGIN
            or (
                pressure < 1 + POOLING_MARGIN
                and self._get_pool_pressure(worker_name) < self.max_pool_pressure
            )
        )

    def has_spare_time(self, worker_name: str) -> bool:
        account = self.accounts[worker_name]
        return account.has_small_burst or account.pressure < 1 - POOLING_MARGIN

    def _get_pool_pressure(self, worker_name: str) -> float:
        state = self._state
        site = state.workers[worker_name].info.site
        pressure, use_count = self._pool_pressures.get(site, (0.0, 0))
        if not use_count:
            pressures = [
                min(self.accounts[name].pressure, 1 + POOLING_MARGIN)
                for name, worker in state.workers.items()
                if worker.info.site == site and worker.info.node not in state.draining_nodes
            ]
            pressure, use_count = sum(pressures) / max(1, len(pressures)), len(pressures) or 1
        self._pool_pressures[site] = (pressure, use_count - 1)
        return pressure

    def has_spool(self, worker_name: str, upload_bytes: int) -> bool:
        worker = self._state.workers[worker_name]
        return worker.reserved_bytes + upload_bytes <= worker.info.spool_bytes

    def get_load(self, worker_name: str) -> float:
        """Return the fraction of the worker's lease and byte credits that is consumed."""
        return self.accounts[worker_name].load

    def get_running_count(self, job_name: str) -> int:
        usage = self._usages.get(job_name)
        return usage.running_count if usage else 0

    def get_lease_rates(self, job: Job) -> tuple[float, float]:
        """Return the leases and the bytes per real second that one running lease consumes."""
        usage = self._usages.get(job.name)
        if usage is None:
            usage = _JobUsage(job, self._state.time, nominal_seconds=job.spec.train_seconds)
            usage.update_rates(self._state)
        return usage.lease_rate, usage.byte_rate

    def refresh_rates(self) -> None:
        """Charge the running leases by the latest estimates."""
        state, usages = self._state, self._usages
        for name, usage in list(usages.items()):
            if usage.running_count or state.jobs.get(name) is usage.job:
                usage.update_rates(state)
            else:
                del usages[name]
        real_seconds = state.clock.to_real_seconds(state.time - self._refresh_time)
        self._refresh_time = state.time
        for account in self.accounts.values():
            account.backlog_count = min(account.backlog_count, len(account.leases))
            if account.credits.queue_seconds < IDLE_QUEUE_SECONDS:
                account.backlog_count *= math.exp(-real_seconds / BACKLOG_DECAY_SECONDS)
            lease_rate = byte_rate = 0.0
            for name, count in account.job_counts.items():
                usage = usages[name]
                lease_rate += usage.lease_rate * count
                byte_rate += usage.byte_rate * count
            account.lease_rate, account.byte_rate = lease_rate, byte_rate

    def on_box_changed(self, box: Box) -> None:
        """A box that was offline may have released a lease as uploaded, which a sum needs."""
        if self._state.gateway_sites.get(box.site, 1) > 1:
            for lease in box.leases.values():
                self.gateway_leases.update_lease(lease)

    def on_lease_queued(self, lease: Lease) -> None:
        self.gateway_leases.update_lease(lease)

    def on_lease_decided(self, lease: Lease) -> None:
        self.gateway_leases.remove_lease(lease, lease.upload_worker)

    def on_lease_started(self, lease: Lease) -> None:
        state = self._state
        self.gateway_leases.update_lease(lease)
        usage = self._usages.get(lease.job)
        if usage is None:
            if lease.job not in state.jobs:  # It was split: charge by a job that replaced it.
                tasks = [state.tasks[name] for name in lease.tasks if name in state.tasks]
                if not tasks:
                    return
            job = state.jobs.get(lease.job) or state.jobs[tasks[0].job]
            usage = self._usages[lease.job] = _JobUsage(job, state.time)
        usage.start_count += 1
        error = self._compute_nominal_seconds(usage.job, lease) - usage.nominal_seconds
        usage.nominal_seconds += error / min(usage.start_count, HISTORY_LENGTH)
        if usage.start_count == 1:
            usage.update_rates(state)
        self.accounts[lease.upload_worker].leases[lease.id] = lease
        self._charge(lease.upload_worker, lease.job, 1)

    def on_lease_stopped(
        self, lease: Lease, reason: StopReason, time: float, release: Release | None
    ) -> None:
        if reason != "uploaded":  # An uploaded lease is released next.
            self.gateway_leases.update_lease(lease)
        if self.accounts[lease.upload_worker].leases.pop(lease.id, None) is None:
            return
        self._charge(lease.upload_worker, lease.job, -1)
        if reason == "uploaded":
            usage, decay = self._usages[lease.job], 1 - 1 / HISTORY_LENGTH
            usage.finished_count += 1
            usage.finished_seconds = decay * usage.finished_seconds + time - lease.start_time
            usage.finished_nominal_seconds *= decay
            usage.finished_nominal_seconds += self._compute_nominal_seconds(usage.job, lease)

    def on_lease_moved(self, lease: Lease, previous_worker: str) -> None:
        self.gateway_leases.remove_lease(lease, previous_worker)
        self.gateway_leases.update_lease(lease)
        if self.accounts[previous_worker].leases.pop(lease.id, None) is not None:
            self._charge(previous_worker, lease.job, -1)
            self.accounts[lease.upload_worker].leases[lease.id] = lease
            self._charge(lease.upload_worker, lease.job, 1)

    def _charge(self, worker_name: str, job_name: str, lease_count: int) -> None:
        account, usage = self.accounts[worker_name], self._usages[job_name]
        usage.running_count += lease_count
        account.job_counts[job_name] += lease_count
        if not account.job_counts[job_name]:
            del account.job_counts[job_name]
        account.lease_rate += usage.lease_rate * lease_count
        account.byte_rate += usage.byte_rate * lease_count

    def _compute_nominal_seconds(self, job: Job, lease: Lease) -> float:
        downlink_mbps = self._state.boxes[lease.box].capacity.downlink_mbps
        download_bytes = estimate_download_bytes(job.download_bytes, job.spec.encoding)
        transfer = download_bytes / downlink_mbps + count_upload_bytes(lease) / lease.uplink_mbps
        seconds = job.spec.train_seconds * lease.work_fraction + transfer / BYTES_PER_MEGABIT
        return min(seconds, SAFE_MARGIN * (lease.deadline - lease.start_time))
