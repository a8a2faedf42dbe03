"""What a round that lacks its minimum can expect of the updates that are not yet acknowledged."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from lomara.core.jobs.demand import get_latest_version
from lomara.core.jobs.members import count_member_boxes, get_member_minimum
from lomara.core.leases.lifecycle import get_base_version, get_job_leases
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.eligibility import is_job_offered
from lomara.protocol.gateways import MAX_HOLD_SECONDS


def _iterate_deliverable_boxes(
    state: ClusterState, job: Job, skipped_boxes: Collection[str]
) -> Iterator[str]:
    """Yield the boxes whose uploaded update is on a live worker, with enough others for a sum."""
    waiting: defaultdict[tuple[str, int], list[str]] = defaultdict(list)
    for lease in get_job_leases(state, job):
        is_uploaded = lease.train and lease.decision == "open" and not lease.is_interruptible
        is_uploaded = is_uploaded and not lease.missing_boxes
        if is_uploaded and lease.upload_worker in state.workers and lease.box not in skipped_boxes:
            if lease.sum_id:
                yield lease.box
            else:
                waiting[lease.upload_worker, get_base_version(lease)].append(lease.box)
    for (worker_name, _), box_names in waiting.items():
        if len(box_names) >= state.gateway_sites.get(state.workers[worker_name].info.site, 1):
            yield from box_names


def list_blocked_leases(state: ClusterState, job: Job) -> list[Lease]:
    """Return those whose update waits for the other boxes of an earlier sum."""
    if not state.gateway_sites:
        return []
    return [x for x in get_job_leases(state, job) if x.missing_boxes and x.decision == "open"]


def _list_missing_counts(state: ClusterState, job: Job, uploaded_boxes: set[str]) -> list[int]:
    """Return how many boxes each member lacks in the open round, once it has uploaded_boxes."""
    current = job.open_round
    missing_count = max(job.spec.min_updates, current.min_box_count) - current.box_count
    counts = dict.fromkeys(job.tasks, missing_count)
    for name in current.empty_boxes:
        required_count = get_member_minimum(state, current, name)
        counts[name] = max(missing_count, required_count - count_member_boxes(current, name))
    added_count = len(uploaded_boxes - current.boxes)
    if current.remote:
        added_count += current.remote.uploaded_count
    return [count - added_count for count in counts.values()]


def find_uploaded_boxes(state: ClusterState, job: Job) -> set[str]:
    return set(_iterate_deliverable_boxes(state, job, ()))


def is_minimum_uploaded(state: ClusterState, job: Job) -> bool:
    uploaded_boxes = find_uploaded_boxes(state, job)
    if job.missing_site_count:
        sites = job.open_round.all_sites | {state.boxes[name].site for name in uploaded_boxes}
        if len(sites) < job.spec.min_sites:
            return False
    return max(_list_missing_counts(state, job, uploaded_boxes)) <= 0


def _is_job_offered_in_hours(box: Box, job: Job) -> bool:
    """Like is_job_offered, but regardless of the pause and the hours of the box's site."""
    capacity = box.capacity
    if box.declared_capacity and not capacity.datasets:
        capacity = replace(capacity, datasets=box.declared_capacity.datasets)
    return is_job_offered(capacity, job.spec, job.tenants, job.tasks)


def is_sum_premature(
    state: ClusterState, job: Job, leases: Sequence[Lease], *, can_grow: bool
) -> bool:
    """Whether the round may need further boxes of the site, too few for a sum of their own.

    A box trains each version once, so those boxes could never join the sum's members again.
    Unless the sum can_grow, the result is true only if no other boxes could replace them.
    """
    is_latest = get_base_version(leases[0]) == get_latest_version(state, job)
    if not is_latest or job.sealed_round or job.demand != "train":
        return False
    members = {lease.box for lease in leases}
    uploaded = members.union(_iterate_deliverable_boxes(state, job, members))
    uploaded |= job.open_round.refused_boxes  # They train again only after further sums.
    missing_counts = _list_missing_counts(state, job, uploaded)
    missing_count = max(missing_counts)
    if missing_count <= 0:
        return False
    site, sizes = state.boxes[leases[0].box].site, state.gateway_sites
    ample_count = 2 * missing_count + sum(sizes.values())
    remote = job.open_round.remote
    remote_count = max(0, remote.available_count - remote.uploaded_count) if remote else 0
    if (ample_count := ample_count - remote_count) <= 0:
        return False
    uploaded.update(x.box for x in list_blocked_leases(state, job))  # They can join no other sum.
    own_count, known_count = 0, remote_count
    is_own_box_online = False
    online_counts: Counter[str] = Counter()  # Of the other sites.
    offline_counts: Counter[str] = Counter()
    for box in state.boxes.values():
        is_used = box.name in uploaded or box.name in job.open_round.boxes
        if is_used or not _is_job_offered_in_hours(box, job):
            continue
        known_count += 1
        if box.site == site:
            own_count += 1
            is_own_box_online |= box.worker is not None
        elif box.worker is None:
            offline_counts[box.site] += 1
        else:
            online_counts[box.site] += 1
            if (ample_count := ample_count - 1) == 0:
                return False
    # Sites that are never online together must not each wait until their updates expire.
    counts = online_counts if is_own_box_online else online_counts + offline_counts
    other_count = sum(count for name, count in counts.items() if count >= sizes.get(name, 1))
    other_count += remote_count
    min_size, may_be_needed = sizes.get(site, 1), own_count > 0 and missing_count <= known_count
    if (
        min(missing_counts) > 0  # Otherwise a member can publish once the others leave the job.
        and other_count < missing_count
        and (missing_count < min_size or (may_be_needed and own_count < min_size))
    ):
        return True
    # The other boxes suffice unless some vanish, so the sum leaves before its updates expire.
    end_time = min(lease.deadline for lease in leases) + MAX_HOLD_SECONDS / 2
    return can_grow and may_be_needed and state.time < end_time
