"""Invariants of the replicated state, each recomputed from first principles."""

from collections import Counter

from msgspec.structs import replace

from lomara.core.blob_index import BlobIndex
from lomara.core.jobs.demand import compute_demand
from lomara.core.jobs.dormancy import is_dormant
from lomara.core.leases.states import QUEUED_STATES
from lomara.core.rounds.packed_parts import unpack_parts
from lomara.core.state import ClusterState, Job
from lomara.core.updates.limits import MAX_REJECTION_COUNT
from lomara.core.updates.norm_sample import MAX_SAMPLE_SIZE

RESOURCES = ("slot_count", "compute_units", "uplink_mbps")
RESERVED_RESOURCES = ("memory_mb", "gpus")  # A suspended lease keeps them.


def validate_state(state: ClusterState) -> None:
    _validate_boxes(state)
    _validate_jobs(state)
    _validate_references(state)
    assert all(is_dormant(state, state.jobs[name]) for name in state.dormant_jobs)
    active_jobs = [job for name, job in state.jobs.items() if name not in state.dormant_jobs]
    assert list(map(id, state.list_active_jobs())) == list(map(id, active_jobs))


def _validate_boxes(state: ClusterState) -> None:
    reserved_bytes = Counter()
    for box in state.boxes.values():
        queued = [x for x in box.leases.values() if x.capacity_state in QUEUED_STATES]
        successors = {lease.predecessor_id: lease for lease in queued}
        links = {x.id: x.successor_id for x in box.leases.values() if x.successor_id}
        assert links == {key: lease.id for key, lease in successors.items()}
        assert len(links) == len(queued)
        held = [lease for lease in box.leases.values() if lease.holding and lease not in queued]
        capacity = box.capacity
        active = [lease for lease in held if not lease.suspended]
        assert successors.keys() <= {lease.id for lease in active}
        # Each queued lease may start at any time, so either of a pair may hold the slice.
        pairs = [(lease, successors.get(lease.id, lease)) for lease in active]
        used = {key: sum(max(getattr(x, key) for x in pair) for pair in pairs) for key in RESOURCES}
        assert box.free_slot_count == capacity.slot_count - used["slot_count"] >= 0
        assert all(used[key] <= getattr(capacity, key) * (1 + 1e-8) for key in RESOURCES)
        assert len(held) - len(active) <= capacity.max_suspended_leases
        for key in RESERVED_RESOURCES:
            amounts = [max(getattr(x, key), getattr(successors.get(x.id, x), key)) for x in held]
            assert sum(amounts) <= getattr(capacity, key), f"{box.name} exceeds its {key}"
        tasks = [task for lease in held for task in lease.task_keys]
        assert len(tasks) == len(set(tasks)), f"{box.name} holds two leases of one task"
        assert box.worker is None or box.name in state.workers[box.worker].boxes
        for lease in box.leases.values():
            assert lease.holding or lease.decision == "open"
            assert not lease.running or (lease.holding and box.worker is not None)
            if lease.decision == "open":
                reserved_bytes[lease.upload_worker] += lease.upload_bytes
    for name, byte_count in state.offline_reserved_bytes.items():
        assert byte_count == reserved_bytes[name]
    for name, worker in state.workers.items():
        assert worker.reserved_bytes == reserved_bytes[name]
        assert all(state.boxes[box].worker == name for box in worker.boxes)


def _validate_jobs(state: ClusterState) -> None:
    for name, task in state.tasks.items():
        assert name in state.jobs[task.job].tasks
        numbers = [version.number for version in task.versions]
        assert numbers == list(range(numbers[0], numbers[-1] + 1))
        first_number = task.changes[-1].from_version if task.changes else 1
        versions = [version for version in task.versions if version.number >= first_number]
        if not state.is_root:  # Its versions count only its own updates.
            versions = []
        for version in versions:
            is_restored = version.restored_from is not None
            assert is_restored or version.update_count >= task.spec.min_updates
        assert task.versions[-1].model_id is not None
        assert all(task.find_version(number).model_id for number in task.open_evaluations)
    for job in state.jobs.values():
        assert job.demand == compute_demand(state, job)
        assert len({state.tasks[name].versions[-1].number for name in job.tasks}) == 1
        items = [*job.leases.items(), *job.next_leases.items()]
        leases = [state.boxes[box].leases[lease_id] for box, lease_id in items]
        assert job.next_leases.keys() <= job.leases.keys()
        assert job.queued_leases == {x.box: x.id for x in leases if x.capacity_state == "queued"}
        for name in job.tasks:
            assert state.tasks[name].job == job.name
            assert state.tasks[name].running_count == sum(lease.running for lease in leases)
        for box, items in job.pending_evaluations.items():
            keys = [item.key for item in items]
            assert 0 < len(keys) == len(set(keys))
            for name, number in keys:
                assert name in job.tasks
                assert box not in state.tasks[name].open_evaluations[number].held
        job = _unpack_sealed_round(job)
        for current in filter(None, (job.open_round, job.sealed_round)):
            counted = [entry for entry in current.entries if not entry.is_outlier]
            assert {entry.lease.partition(":")[0] for entry in counted} <= current.boxes
            assert current.boxes <= {entry.lease.partition(":")[0] for entry in current.entries}
            bases = Counter((x.lease.partition(":")[0], x.base_version) for x in current.entries)
            assert max(bases.values(), default=0) <= 1, "a box trained a version twice"
            ends = [0, *(item.end_index for item in current.sums)]
            assert [item.start_index for item in current.sums] == ends[:-1]
        assert len(job.norms.boxes) <= MAX_SAMPLE_SIZE
        assert len(job.norm_rejections) <= MAX_REJECTION_COUNT
        _validate_staleness(state, job)
        if job.sealed_round:
            _validate_sealed_round(state, job)


def _unpack_sealed_round(job: Job) -> Job:
    """Return a copy whose sealed round has the entries and boxes of its packed parts."""
    if not (sealed := job.sealed_round) or not sealed.packed_parts:
        return job
    sealed = replace(sealed, entries=list(sealed.entries), boxes=set(sealed.boxes))
    unpack_parts(sealed)
    return replace(job, sealed_round=replace(sealed, duplicate_count=0))


def _validate_sealed_round(state: ClusterState, job: Job) -> None:
    """Recount its boxes from its entries, so that no reported count can stand in for an update."""
    sealed = job.sealed_round
    entries = [(x.lease.partition(":")[0], x) for x in sealed.entries if x.sample_count > 0]
    # Only a migration makes an outlier, and it decides whether that box counts.
    box_count = len({box for box, entry in entries if not entry.is_outlier or box in sealed.boxes})
    assert sealed.box_count == box_count
    if state.is_root and not sealed.awaited_cells:
        assert box_count >= job.spec.min_updates
        assert box_count >= sealed.min_box_count
        assert sealed.total_weight > 0


def _validate_staleness(state: ClusterState, job: Job) -> None:
    """Check each entry's base_version, which identifies its update, against its staleness."""
    latest_version = state.tasks[job.tasks[0]].versions[-1].number
    for index, current in enumerate(filter(None, (job.sealed_round, job.open_round))):
        for entry in current.entries:
            assert 0 <= entry.base_version <= latest_version
            assert entry.base_version + entry.staleness == latest_version + index


def _validate_references(state: ClusterState) -> None:
    expected = Counter()
    for box in state.boxes.values():
        expected.update(lease.model_id for lease in box.leases.values())
    for task in state.tasks.values():
        for version in task.kept_versions + task.versions:
            expected.update((version.model_id, version.manifest_id, version.optimizer_state_id))
        expected.update(archive.blob_id for archive in task.archives)
    for job in state.jobs.values():
        expected.update((job.model_id, job.optimizer_state_id, job.trunk_id, job.keyframe_id))
        expected.update(patch.blob_id for patch in job.patches)
        for current in filter(None, (job.open_round, job.sealed_round)):
            expected.update(item.blob_id for item in current.sums)
    expected.update(bundle.blob_id for bundle in state.bundles.values())
    expected.update(state.frozen_blob_ids.values())
    for peer in state.peers.values():
        expected.update(peer.exports.keys())
    del expected[None]
    blobs = state.blobs | state.remote_blobs
    assert {blob.id: blob.reference_count for blob in blobs.values()} == dict(expected)
    assert describe_index(state.blob_index) == describe_index(BlobIndex(state.blobs.values()))


def describe_index(index: BlobIndex) -> tuple[dict, dict]:
    groups = {
        frozenset(group.blobs): (group.nodes, group.former_holders, group.byte_count)
        for group in index.list_groups()
    }
    return groups, {node: digests for node, digests in index.digests.items() if digests}


def validate_cells(states: list[ClusterState]) -> None:
    """Check the committed states of all logs together. The first is the root's."""
    root, *others = states
    owned_ids = {blob_id for state in others for blob_id in state.blobs}
    assert root.remote_blobs.keys() <= owned_ids, "a cell has deleted a part that the root needs"
    for state in others:
        assert state.remote_blobs.keys() <= root.blobs.keys(), "the root has deleted a base model"
    assert set(Counter(name for state in states for name in state.boxes).values()) <= {1}
    for name, task in root.tasks.items():
        replicas = [x for state in states for x in state.find_tasks([(name, task.id)])]
        is_constant = not task.changes and task.spec.merge_family is None
        if task.spec.max_leases and is_constant:
            assert sum(replica.running_count for replica in replicas) <= task.spec.max_leases
