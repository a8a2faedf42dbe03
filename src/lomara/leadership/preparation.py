"""Aggregating a short round before any commit seals it. See journal/one-commit-rounds.md.

The reducer gets a PrepareRound without a commit: once the sums that workers hold in memory would
complete the round, or else at the seal. Its result is published only if the leader's state then
gives an order with the same digest, so a wrong prediction or a deposed leader costs only that work.
"""

from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from lomara.core.commands import CommitRound, HeldSum, PublishRound
from lomara.core.leases.lifecycle import find_lease
from lomara.core.rounds.direct import find_sum_leases, predict_round
from lomara.core.rounds.head_weights import sort_entries
from lomara.core.rounds.sealing import get_end_time
from lomara.core.state import ClusterState, Job, Round
from lomara.leadership.round_orders import compute_order_digest, create_aggregation
from lomara.leadership.short_rounds import has_short_rounds
from lomara.protocol.link import (
    AggregateRound,
    FetchSum,
    Hint,
    Order,
    PrepareRound,
    RoundAggregated,
    RoundPrepared,
    SendReports,
    StoreSum,
    SumHeld,
    SumVerdict,
)

# The order of a larger round costs the leader more than the commit that it would save.
MAX_PREPARED_UPDATE_COUNT = 1024
# The reducer fetches every held sum. Beyond this total, adding them on their nodes is faster.
MAX_HELD_BYTES = 32 * 10**6
MAX_HOLD_SECONDS = 0.5  # Real seconds for which a worker may hold its largest sum.

# Returns whether the job's round is due with these boxes, by its target_updates.
CompletionTest = Callable[[Job, Round], bool]


@dataclass
class _Preparation:
    worker: str
    order: AggregateRound
    is_sealed: bool  # `order` is that of the sealed round in the leader's state.
    result: RoundAggregated | None = None


def _count_bytes(sums: list[HeldSum]) -> int:
    return sum(item.report.blob.size for item in sums)


class RoundPreparer:
    def __init__(
        self,
        state: ClusterState,
        find_reducer: Callable[[Job], str | None],
        is_complete: CompletionTest,
    ) -> None:
        self._state = state
        self._find_reducer = find_reducer
        self._is_complete = is_complete
        self.is_enabled = False  # Set by a caller that delivers take_hints().
        self._held_sums: dict[str, list[HeldSum]] = {}  # By job name.
        self._preparations: dict[str, _Preparation] = {}  # By job name.
        self._hints: list[tuple[str, Hint]] = []

    def take_hints(self) -> list[tuple[str, Hint]]:
        """Return (worker name, order) for the orders to send at once, without a commit."""
        hints, self._hints = self._hints, []
        return hints

    def record_sum(self, worker_name: str, held: SumHeld) -> None:
        """Prepare the sum's round, wait for further sums, or have the held sums stored."""
        state, report = self._state, held.report
        lease = find_lease(state, report.updates[0].lease) if report.updates else None
        job = state.jobs.get(lease.job) if lease else None
        if (
            job is None
            or state.has_cells
            or not self._can_prepare(job, job.open_round)
            or not find_sum_leases(state, job, report)
        ):
            self._hints.append((worker_name, StoreSum(report.blob.id)))
            return
        lease_ids = {update.lease for update in report.updates}
        # A sum that shares an update with the new one has failed, or was refused.
        sums = self._held_sums[job.name] = [
            item
            for item in self._list_held_sums(job)
            if lease_ids.isdisjoint(update.lease for update in item.report.updates)
        ]
        sums.append(HeldSum(worker_name, report))
        reducer = self._find_reducer(job)
        if reducer is not None and self._expects_further_sums(job, sums):
            if reducer != worker_name:
                self._hints.append((reducer, FetchSum(report.blob, worker_name)))
            return
        if reducer is None or (order := self._predict_order(job, sums)) is None:
            self.release_sums(job.name)
            return
        self._preparations[job.name] = _Preparation(reducer, order, is_sealed=False)
        sources = {item.report.blob.id: item.worker for item in sums}
        self._hints.append((reducer, PrepareRound(order, sources)))
        self._request_releases(job)

    def release_sums(self, job_name: str) -> None:
        """Have the job's held sums stored now, instead of after their workers' timeouts."""
        for item in self._held_sums.pop(job_name, []):
            self._hints.append((item.worker, StoreSum(item.report.blob.id)))

    def create_sealed_order(self, job: Job, worker_name: str) -> AggregateRound:
        """Return the order that follows the seal's commit, and prepare it if the round is short."""
        sealed = job.sealed_round
        assert sealed is not None
        self.release_sums(job.name)
        if not self._can_prepare(job, sealed):
            self._preparations.pop(job.name, None)
            return create_aggregation(self._state, job, sealed)
        order = self._create_order(job, sealed, [])
        preparation = _Preparation(worker_name, order, is_sealed=True)
        previous = self._preparations.get(job.name)
        if previous and not previous.is_sealed and previous.order.digest == order.digest:
            preparation.result = previous.result
        self._preparations[job.name] = preparation
        if preparation.result is None:
            self._hints.append((worker_name, PrepareRound(order, {})))
            self._request_releases(job)
        return order

    def record_result(self, report: RoundPrepared) -> None:
        preparation = self._preparations.get(report.result.job)
        if preparation and preparation.order.digest == report.order_digest:
            preparation.result = report.result

    def generate_commands(self) -> Iterator[tuple[str, CommitRound | PublishRound]]:
        """Yield (reducer, command) for each result that has arrived and is still valid.

        The caller applies each command before it continues. It may be refused.
        """
        for job_name, preparation in list(self._preparations.items()):
            job, result = self._state.jobs.get(job_name), preparation.result
            if job is None or result is None:
                continue
            if preparation.is_sealed:
                del self._preparations[job_name]
                yield preparation.worker, PublishRound(result)
            elif job.sealed_round is None:  # Otherwise create_sealed_order decides.
                sums = self._held_sums[job_name] = self._list_held_sums(job)
                order = self._predict_order(job, sums)
                del self._preparations[job_name]
                if order is not None and order.digest == preparation.order.digest:
                    yield preparation.worker, CommitRound(sums, result)
                if job.model_id == result.model.id:
                    del self._held_sums[job_name]
                self.release_sums(job_name)

    def remove_ended_rounds(self, active_job_names: Container[str]) -> None:
        for job_name in [name for name in self._held_sums if name not in active_job_names]:
            self.release_sums(job_name)
        for job_name in list(self._preparations):
            if job_name not in active_job_names or not self.is_preparing(job_name):
                del self._preparations[job_name]

    def is_preparing(self, job_name: str) -> bool:
        """Return whether the job's earliest unpublished round has a preparation."""
        preparation, job = self._preparations.get(job_name), self._state.jobs[job_name]
        round_id = (job.sealed_round or job.open_round).id
        return preparation is not None and preparation.order.inputs.round_id == round_id

    def can_defer(self, order: Order) -> bool:
        """Return whether the order may wait for a prepared result, to share that result's batch."""
        if isinstance(order, AggregateRound):
            return order.inputs.job in self._preparations
        return isinstance(order, SumVerdict) and any(
            item.blob.id == order.blob_id and bool(order.acknowledged)
            for preparation in self._preparations.values()
            for item in preparation.order.inputs.sums
        )

    def _request_releases(self, job: Job) -> None:
        """A box whose Release is late would get its grant only with a further commit."""
        boxes = self._state.boxes
        worker_names = dict.fromkeys(
            boxes[name].worker
            for name, lease_id in job.leases.items()
            if boxes[name].leases[lease_id].holding
        )
        self._hints += [(name, SendReports()) for name in worker_names if name]

    def _can_prepare(self, job: Job, source: Round) -> bool:
        return (
            self.is_enabled
            and source.update_count <= MAX_PREPARED_UPDATE_COUNT
            and has_short_rounds(self._state, job)
        )

    def _list_held_sums(self, job: Job) -> list[HeldSum]:
        """Leave out those that were stored meanwhile, or have lost a member."""
        sums = self._held_sums.get(job.name, [])
        return [item for item in sums if find_sum_leases(self._state, job, item.report)]

    def _expects_further_sums(self, job: Job, sums: list[HeldSum]) -> bool:
        """Return whether the round has time to wait for more sums, needs them and can hold them."""
        state = self._state
        if job.sealed_round or state.get_time_after(MAX_HOLD_SECONDS) >= get_end_time(job):
            return False
        leases = (state.boxes[box].leases[lease_id] for box, lease_id in job.leases.items())
        open_leases = [lease for lease in leases if lease.train and lease.decision == "open"]
        sum_count = max(len(sums), len({lease.upload_worker for lease in open_leases}))
        held_count = sum(len(item.report.updates) for item in sums)
        return (
            sum_count * sums[0].report.blob.size <= MAX_HELD_BYTES
            and held_count < len(open_leases)
            and job.open_round.box_count + held_count < job.spec.target_count
        )

    def _predict_order(self, job: Job, sums: list[HeldSum]) -> AggregateRound | None:
        """Return the order of the open round with `sums`, if they complete it."""
        state = self._state
        if not sums or _count_bytes(sums) > MAX_HELD_BYTES:
            return None
        predicted = predict_round(state, job, sums)
        if predicted is None or not self._is_complete(job, predicted):
            return None
        # The job as the seal will leave it: it has no open lease, and an empty open round.
        sealed_job = replace(
            job,
            sealed_round=predicted,
            open_round=Round(id=0, open_time=state.time),
            leases={},
            next_leases={},
        )
        return self._create_order(sealed_job, predicted, sums)

    def _create_order(self, job: Job, sealed: Round, sums: list[HeldSum]) -> AggregateRound:
        """The order does not depend on the sequence in which the sums are committed."""
        blobs = {item.report.blob.id: item.report.blob for item in sums}
        order = create_aggregation(self._state, job, sort_entries(sealed), blobs)
        # Each release of a lease changes patch_bits slightly, and any recent value will do.
        if order.patch_bits and self.is_preparing(job.name):
            order.patch_bits = self._preparations[job.name].order.patch_bits or order.patch_bits
        order.digest = compute_order_digest(order)
        return order
