"""One virtual aggregator worker, which stands for all of them and stores no bytes."""

import math

from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.link import (
    AggregateRound,
    CompactSums,
    ComposeJob,
    JobComposed,
    LeaseTerms,
    Report,
    RoundAggregated,
    StoredKeyframe,
    SumsCompacted,
    SumStored,
    SumVerdict,
    Update,
    WorkerInfo,
)
from lomara.protocol.patches import KEYFRAME_BITS, estimate_patch_bytes
from lomara.protocol.values import Blob, create_blob_id
from lomara.simulation.virtual.timeline import Timeline
from lomara.simulation.workload import Workload, WorkloadTask

NODE_NAMES = ("node-0", "node-1", "node-2")
COPY_COUNT = 1  # The one worker holds every blob, so nothing needs repair.
WORKER_INFO = WorkerInfo("node-0/0", "node-0", "", "", "", spool_bytes=2**62)
SUM_SECONDS = 2.0  # Updates of one job and base version are summed for this long.
AGGREGATION_SECONDS = 0.5
# What a keyframe adds to the first patch: the mean of a pretrained and of a new model.
KEYFRAME_REFINEMENT_BITS = 2.3
# A synthetic model: the affinity of two tasks, and the rounds in which the loss falls by 1/e.
RELATED_AFFINITY, UNRELATED_AFFINITY = 0.3, -0.05
LOSS_DECAY_ROUND_COUNT = 12.0

SumKey = tuple[str, str]  # Job name and base model ID.


class VirtualWorker:
    def __init__(self, workload: Workload, timeline: Timeline, cell: int = ROOT_CELL) -> None:
        self.reports: list[Report] = []  # Not yet delivered to the controller.
        # Between the centre and the sites. A download counts at its start, an upload at its end.
        self.ingress_bytes = self.egress_bytes = 0
        self._timeline = timeline
        self._tasks = {task.name: task for task in workload.tasks}
        self._open_sums: dict[SumKey, list[Update]] = {}
        self._stored_sums: dict[str, SumStored] = {}  # Without a verdict, by blob ID.
        self._blob_count = cell * 10**12  # No two cells have a blob ID in common.

    @property
    def is_idle(self) -> bool:
        return not (self._open_sums or self._stored_sums)

    def create_blob(self, size: int) -> Blob:
        self._blob_count += 1
        blob_id = create_blob_id(self._timeline.now, str(self._blob_count))
        return Blob(blob_id, f"{self._blob_count:032x}", size, list(NODE_NAMES[:COPY_COUNT]))

    def add_upload(self, terms: LeaseTerms, lease_id: str, sample_count: int) -> None:
        self.add_update(terms.job, terms.model, self.create_update(terms, lease_id, sample_count))

    def create_update(self, terms: LeaseTerms, lease_id: str, sample_count: int) -> Update:
        weight = sample_count if sample_count < terms.max_sample_count else terms.max_sample_count
        update = Update(lease_id, sample_count, weight, 1.0, {})
        if len(terms.members) > 1:
            tasks = [self._tasks[member.task] for member in terms.members]
            loss = math.exp(-terms.base_versions[0] / LOSS_DECAY_ROUND_COUNT)
            update.scalars = {task.name: {"loss": loss} for task in tasks}
            update.affinity = [[_get_affinity(row, column) for column in tasks] for row in tasks]
        return update

    def add_update(self, job_name: str, model: Blob, update: Update) -> None:
        key = (job_name, model.id)
        if updates := self._open_sums.get(key):
            updates.append(update)
        else:
            self._open_sums[key] = [update]
            time = self._timeline.now + SUM_SECONDS
            self._timeline.schedule(time, self._close_sum, (key, model.size))

    def _close_sum(self, subject: tuple[SumKey, int], _time: float) -> None:
        key, size = subject
        self._store_sum(self._open_sums.pop(key), size)

    def _store_sum(self, updates: list[Update], size: int) -> None:
        report = SumStored(self.create_blob(size), updates)
        self._stored_sums[report.blob.id] = report
        self.reports.append(report)

    def handle_verdict(self, verdict: SumVerdict) -> None:
        stored = self._stored_sums.pop(verdict.blob_id)
        if len(verdict.acknowledged) < len(stored.updates):
            decided = {*verdict.acknowledged, *(rejection.lease for rejection in verdict.rejected)}
            if undecided := [update for update in stored.updates if update.lease not in decided]:
                self._store_sum(undecided, stored.blob.size)

    def compact_sums(self, order: CompactSums) -> None:
        inputs = order.inputs
        blob = self.create_blob(inputs.model.size)
        self.reports.append(SumsCompacted(inputs.round_id, inputs.sums[-1].end_index, blob))

    def compose_job(self, order: ComposeJob, size: int) -> None:
        report = JobComposed(order.job, order.round_id, self.create_blob(size))
        if order.needs_keyframe:
            patch = self.create_blob(estimate_patch_bytes(size, KEYFRAME_BITS))
            report.keyframe = StoredKeyframe(self.create_blob(size), patch)
        self.reports.append(report)

    def aggregate_round(self, order: AggregateRound) -> None:
        self._timeline.schedule(
            self._timeline.now + AGGREGATION_SECONDS, self._finish_aggregation, order
        )

    def _finish_aggregation(self, order: AggregateRound, _time: float) -> None:
        inputs = order.inputs
        members = inputs.members if len(inputs.members) > 1 else []
        member_models = [self.create_blob(self._tasks[item.task].update_bytes) for item in members]
        model, manifest = self.create_blob(inputs.model.size), self.create_blob(len(order.manifest))
        report = RoundAggregated(
            inputs.job, inputs.round_id, model, 1.0, member_models, manifest, None
        )
        if order.patch_bits:
            bits = order.patch_bits + (KEYFRAME_REFINEMENT_BITS if order.has_keyframe else 0)
            report.patch = self.create_blob(estimate_patch_bytes(model.size, bits))
        self.reports.append(report)


def _get_affinity(recipient: WorkloadTask, source: WorkloadTask) -> float:
    if recipient is source:
        return 1.0
    is_related = (
        recipient.true_cluster is not None and recipient.true_cluster == source.true_cluster
    )
    return RELATED_AFFINITY if is_related else UNRELATED_AFFINITY
