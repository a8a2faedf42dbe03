"""What each log counts of a task on its own boxes, and the totals over all cells."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lomara.coordinator.api.calls import Call, Envelope
from lomara.coordinator.api.stalls import find_blocking_rejections
from lomara.coordinator.cells.shares import CellShare, merge_shares
from lomara.core.cells.state import RoundCount
from lomara.core.compatibility import reads_pending_counts
from lomara.core.jobs.inputs import list_pending_rounds
from lomara.core.rounds.packed_parts import list_entries
from lomara.core.rounds.sealing import count_open_updates
from lomara.core.site_state import get_record_key
from lomara.core.state import Job, Task
from lomara.leadership.cells.reports import count_round_boxes
from lomara.leadership.cells.root import add_counts
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import NormExcess
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.protocol.routes import LIST_PENDING_LEASES


class TaskLoad(Struct):
    running_count: int
    acknowledged_count: int
    error_counts: dict[str, int]
    share: api.ShareStatus
    cell: int = 0
    capacity: list[float] = []  # As in CellShare.
    aggregation_failure: str = ""
    rejections: dict[str, NormExcess] = {}  # From find_blocking_rejections.


class TaskLoads(Struct):
    loads: dict[str, TaskLoad]  # By get_record_key.


class TaskCounts(Struct):
    key: str  # From get_record_key.
    cluster_time: float
    load: TaskLoad
    latest_version: int
    pending_leases: dict[int, list[str]]  # By the version that will include them, if requested.
    open_update_count: int
    site_update_counts: dict[str, int]
    site_error_counts: dict[str, dict[str, int]]
    last_errors: dict[str, api.ErrorSource]
    last_rejection: str
    rejected_boxes: list[api.RejectedBox]
    round_count: RoundCount | None = None  # None from a leader of release 0.5.0.
    pending_counts: dict[int, int] = {}  # Like pending_leases. That release has only those.


class OptionalTaskCounts(Struct):
    counts: TaskCounts | None  # None if the cell does not have the task yet.


def _get_key(task: Task) -> str:
    return get_record_key(task.spec.name, task.id)


def _measure_load(controller: Controller, task: Task, has_reasons: bool = True) -> TaskLoad:
    query_share = controller.explain_share if has_reasons else controller.measure_share
    share = query_share(task.spec.name)
    load = TaskLoad(task.running_count, task.acknowledged_count, task.error_counts, share)
    load.aggregation_failure = controller.get_aggregation_failure(task.spec.name)
    load.rejections = find_blocking_rejections(controller.state.jobs[task.job])
    if controller.state.peers:
        scheduler, load.cell = controller.scheduler_guard.scheduler, controller.state.cell
        load.capacity = (
            list(map(float, scheduler.planner.capacity))
            if scheduler
            else [0.0] * len(RESOURCE_NAMES)
        )
    return load


def _add_loads(loads: list[TaskLoad]) -> TaskLoad:
    if len(loads) == 1:
        return loads[0]
    return TaskLoad(
        sum(load.running_count for load in loads),
        sum(load.acknowledged_count for load in loads),
        sum((Counter(load.error_counts) for load in loads), Counter()),
        merge_shares([CellShare(load.cell, load.share, load.capacity) for load in loads]),
        aggregation_failure=next(filter(None, (load.aggregation_failure for load in loads)), ""),
        rejections={name: x for load in loads for name, x in load.rejections.items()},
    )


def _list_rejected_boxes(job: Job) -> list[api.RejectedBox]:
    return [
        api.RejectedBox(name, x.site, x.time, x.excess.norm, x.excess.limit, x.excess.key)
        for name, x in job.norm_rejections.items()
    ]


def _count_task(call: Call, task: Task) -> TaskCounts:
    state, latest_version = call.state, task.versions[-1].number
    job = state.jobs[task.job]
    rounds = dict(enumerate(list_pending_rounds(job), latest_version + 1))
    operation = call.envelope.root_operation or call.envelope.operation
    has_leases = operation == LIST_PENDING_LEASES.name or not (
        state.is_root or reads_pending_counts(state)
    )
    return TaskCounts(
        key=_get_key(task),
        cluster_time=state.time,
        load=_measure_load(call.controller, task),
        latest_version=latest_version,
        pending_leases={
            number: [entry.lease for entry in list_entries(item)]
            for number, item in rounds.items()
            if has_leases
        },
        open_update_count=count_open_updates(state, job),
        site_update_counts=task.site_update_counts,
        site_error_counts=task.site_error_counts,
        last_errors=task.last_errors,
        last_rejection=task.last_rejection,
        rejected_boxes=_list_rejected_boxes(job),
        round_count=count_round_boxes(job),
        pending_counts={number: item.update_count for number, item in rounds.items()},
    )


def list_cell_loads(call: Call) -> TaskLoads:
    loads = ((_get_key(x), _measure_load(call.controller, x)) for x in call.iterate_tasks())
    return TaskLoads(call.builder.create_dict(loads))


def count_cell_task(call: Call) -> OptionalTaskCounts:
    task = call.state.tasks.get(call.parameters["task"])
    return OptionalTaskCounts(_count_task(call, task) if task else None)


def get_total_load(
    root: Controller, task: Task, answers: list[TaskLoads], *, has_reasons: bool = True
) -> TaskLoad:
    """Add the other cells' answers to list_cell_loads."""
    loads = (answer.loads.get(_get_key(task)) for answer in answers)
    return _add_loads([_measure_load(root, task, has_reasons), *filter(None, loads)])


def iterate_total_loads(
    call: Call, tasks: Iterable[Task], *, has_reasons: bool = True
) -> Iterator[tuple[Task, TaskLoad]]:
    root, answers = call.controller, call.decode_cell_answers(TaskLoads)
    return ((task, get_total_load(root, task, answers, has_reasons=has_reasons)) for task in tasks)


def list_task_counts(call: Call, task: Task) -> list[TaskCounts]:
    """Return the root's counts, and then the other cells' answers to count_cell_task."""
    answers = (answer.counts for answer in call.decode_cell_answers(OptionalTaskCounts))
    return [_count_task(call, task), *(x for x in answers if x and x.key == _get_key(task))]


def is_root_only(envelope: Envelope) -> bool:
    """A coordinator of release 0.5.0 forwards get_task without a query."""
    return (
        envelope.body != b"null"
        and msgspec.json.decode(envelope.body, type=api.TaskQuery).root_only
    )


def recount_open_round(call: Call, task: Task, cells: list[TaskCounts]) -> Job:
    """Return a copy of the task's job whose open round has the boxes in the cells' answers.

    The cells' reports are older, and lack an update that its cell no longer counts as open. Clients
    infer a cancelled task's end from these counts, so each must follow the cancellation.
    """
    state, job = call.state, call.state.jobs[task.job]
    answers = [cell.round_count for cell in cells[1:]]
    if not state.active_cells or is_root_only(call.envelope) or None in answers:
        return job
    counts = [count for count in answers if count and count.revision == job.revision]
    if len(counts) < len(state.active_cells):
        if task.status == "cancelled":
            raise LomaraError(
                "stale",
                f"task {task.spec.name!r} is cancelled, but not every cell has committed its last "
                "change, so it may still publish; see `lomara status`",
            )
        return job
    remote = add_counts(counts)
    min_box_count = max(job.open_round.min_box_count, remote.min_box_count)
    return replace(
        job, open_round=replace(job.open_round, remote=remote, min_box_count=min_box_count)
    )


def count_pending_updates(job: Job, cells: list[TaskCounts]) -> Counter[int]:
    """Count them by the version that will include them. `job` is the root's."""
    root, sealed = cells[0], job.sealed_round
    totals = Counter(root.pending_counts)
    for cell in cells[1:]:
        has_part = sealed is not None and cell.load.cell not in sealed.awaited_cells
        counts = cell.pending_counts or {x: len(y) for x, y in cell.pending_leases.items()}
        totals.update({x: y for x, y in counts.items() if x > root.latest_version + has_part})
    return totals


def list_pending_lease_ids(cells: list[TaskCounts]) -> list[str]:
    """All cells have one latest_version. The root's sealed round repeats their parts."""
    lists = (leases for cell in cells for leases in cell.pending_leases.values())
    return list(dict.fromkeys(chain.from_iterable(lists)))


def add_task_counts(cells: list[TaskCounts]) -> TaskCounts:
    """Return the totals, with the root's times, latest version and pending updates."""
    root = cells[0]
    if len(cells) == 1:
        return root
    site_errors: defaultdict[str, Counter[str]] = defaultdict(Counter)
    errors, rejected_boxes = [], []
    for cell in cells:
        for site, counts in cell.site_error_counts.items():
            site_errors[site].update(counts)
        offset = root.cluster_time - cell.cluster_time
        errors += [(key, replace(x, time=x.time + offset)) for key, x in cell.last_errors.items()]
        rejected_boxes += [replace(x, time=x.time + offset) for x in cell.rejected_boxes]
    rejecting_cells = [cell for cell in cells if cell.last_rejection]
    return replace(
        root,
        load=_add_loads([cell.load for cell in cells]),
        open_update_count=sum(cell.open_update_count for cell in cells),
        site_update_counts=sum((Counter(cell.site_update_counts) for cell in cells), Counter()),
        site_error_counts=dict(site_errors),
        last_errors=dict(sorted(errors, key=lambda item: item[1].time)),
        last_rejection=min(rejecting_cells, key=_get_error_age, default=root).last_rejection,
        rejected_boxes=sorted(rejected_boxes, key=lambda box: box.time),
    )


def _get_error_age(cell: TaskCounts) -> float:
    return cell.cluster_time - max((x.time for x in cell.last_errors.values()), default=0.0)
