"""A history indexed by box, task and lease, as every check and metric reads it."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from lomara.protocol.errors import LomaraError
from lomara.verification import history
from lomara.verification.history import BoxUp, Event, LeaseStart, Outcome, TaskStart

_TaskEvent = TaskStart | history.TaskStop | history.WeightSet | LeaseStart
_Value = TypeVar("_Value", bound=Hashable)

_SKETCH_ENCODER = msgspec.msgpack.Encoder()
_SKETCH_DECODER = msgspec.msgpack.Decoder(dict[str, list[float]])


class Session(Struct, gc=False):
    """One online period of a box."""

    declaration_index: int
    start_time: float
    end_time: float = math.inf


class LeaseRecord(Struct, gc=False):
    start: LeaseStart
    session: Session | None  # None: the box was offline.
    end_time: float = math.inf
    outcome: Outcome | None = None
    ack_time: float | None = None
    sample_count: float | None = None
    packed_sketch: bytes | None = None  # It takes a fifth of the memory of the objects.
    # (time, uplink_mbps) of each later slice, which is 0 for a suspension.
    changes: list[tuple[float, float]] | None = None
    upload_rates: list[tuple[float, float]] | None = None
    upload_bytes: int | None = None
    download_bytes: int | None = None
    work_fraction: float | None = None  # Of an elastic lease's update.

    @property
    def sketch(self) -> dict[str, list[float]] | None:
        return _SKETCH_DECODER.decode(self.packed_sketch) if self.packed_sketch else None


class Phase(Struct):
    """An interval in which the pending tasks, their groups and all weights are constant."""

    start_time: float
    end_time: float
    task_weights: dict[str, float]  # Of the pending tasks only.
    tenant_weights: dict[str, float]
    effective_weights: dict[str, float]  # A tenant's weight, divided among its pending tasks.
    lease_fractions: dict[str, float]  # Its part of its group's limits, by effective weight.


@dataclass
class Run:
    end: history.End
    is_complete: bool = False  # The history has an `end` line.
    declarations: list[BoxUp] = field(default_factory=list)  # Distinct (box, capacity) pairs.
    sessions: list[Session] = field(default_factory=list)
    tasks: dict[str, TaskStart] = field(default_factory=dict)
    pending_periods: dict[str, list[tuple[float, float]]] = field(default_factory=dict)
    phases: list[Phase] = field(default_factory=list)
    leases: dict[str, LeaseRecord] = field(default_factory=dict)  # In order of start time.
    repeated_leases: list[LeaseStart] = field(default_factory=list)
    unknown_acks: list[history.Ack] = field(default_factory=list)
    refusals: list[history.LeaseRefused] = field(default_factory=list)
    versions: list[history.VersionPublished] = field(default_factory=list)
    # Per entry of `versions`: its leases, and None for each that no box started.
    manifests: list[list[LeaseRecord | None]] = field(default_factory=list)
    reads: list[history.VersionRead] = field(default_factory=list)
    faults: list[history.FaultStart | history.FaultEnd] = field(default_factory=list)
    pending_lists: list[history.Pending] = field(default_factory=list)


def index_history(events: Iterable[Event]) -> Run:
    """Index events that are ordered by time. Raise LomaraError if they are no valid history."""
    run = Run(history.End(0.0))
    leases = run.leases
    open_sessions: dict[str, Session] = {}
    declaration_indexes: dict[tuple[object, ...], int] = {}
    task_events: list[_TaskEvent] = []
    groups: dict[str, tuple[str, ...]] = {}
    evaluated_tasks: set[str] = set()
    shared_values: dict[Any, Any] = {}

    def intern_value(value: _Value) -> _Value:
        """A decoder allocates each repeated name again."""
        shared: _Value = shared_values.setdefault(value, value)
        return shared

    time = -math.inf
    for event in events:
        if event.time < time:
            raise LomaraError(
                "invalid", f"the history is not ordered by time: {event.time} follows {time}"
            )
        time = event.time
        # isinstance is five times slower when it fails, because Struct has a metaclass.
        if type(event) is LeaseStart:
            event.box, event.tasks = intern_value(event.box), intern_value(event.tasks)
            event.node = intern_value(event.node)
            event.base_versions = intern_value(event.base_versions)
            if event.lease in leases:
                run.repeated_leases.append(event)
            else:
                leases[event.lease] = LeaseRecord(event, open_sessions.get(event.box))
            if not event.tasks:
                raise LomaraError("invalid", f"lease {event.lease} has an empty list of tasks")
            if event.is_evaluation:
                evaluated_tasks.update(event.tasks)
            elif groups.get(event.tasks[0]) != event.tasks:
                groups.update(dict.fromkeys(event.tasks, event.tasks))
                task_events.append(event)
        elif type(event) is history.LeaseEnd:
            if (lease := leases.get(event.lease)) is None:
                raise LomaraError(
                    "invalid", f"lease {event.lease} ends at {time} without a lease_start"
                )
            if lease.outcome is None:
                lease.end_time, lease.outcome = time, event.outcome
                lease.sample_count = event.sample_count
                if event.sketch is not None:
                    lease.packed_sketch = _SKETCH_ENCODER.encode(event.sketch)
                lease.work_fraction = event.work_fraction
                lease.upload_rates = event.upload_rates
                lease.upload_bytes, lease.download_bytes = event.upload_bytes, event.download_bytes
        elif type(event) is history.Ack:
            if (lease := leases.get(event.lease)) is None:
                run.unknown_acks.append(event)
            elif lease.ack_time is None:
                lease.ack_time = time
        elif type(event) is history.LeaseResume:
            _add_change(leases, event, event.uplink_mbps)
        elif type(event) is history.LeaseSuspend:
            _add_change(leases, event, 0.0)
        elif isinstance(event, BoxUp):
            key = astuple(replace(event, time=0.0, site=""))
            index = declaration_indexes.setdefault(key, len(run.declarations))
            if index == len(run.declarations):
                run.declarations.append(event)
            if session := open_sessions.get(event.box):
                if session.declaration_index == index:
                    continue
                session.end_time = time
            open_sessions[event.box] = Session(index, time)
            run.sessions.append(open_sessions[event.box])
        elif isinstance(event, history.BoxDown):
            if session := open_sessions.pop(event.box, None):
                session.end_time = time
        elif isinstance(event, history.VersionRead):
            run.reads.append(event)
        elif isinstance(event, history.VersionPublished):
            run.versions.append(event)
        elif isinstance(event, history.LeaseRefused):
            run.refusals.append(event)
        elif isinstance(event, history.Pending):
            run.pending_lists.append(event)
        elif isinstance(event, history.FaultStart | history.FaultEnd):
            run.faults.append(event)
        elif isinstance(event, history.End):
            if run.is_complete:
                raise LomaraError("invalid", f"the history has a second end line at {time}")
            run.end, run.is_complete = event, True
        elif isinstance(event, TaskStart | history.TaskStop | history.WeightSet):
            task_events.append(event)
    if time == -math.inf:
        raise LomaraError("invalid", "the history is empty")
    if not run.is_complete:
        run.end = history.End(time)
    run.manifests = [list(map(leases.get, version.leases)) for version in run.versions]
    _index_tasks(run, task_events)
    _require_known_tasks(run, evaluated_tasks.union(groups))
    return run


def _add_change(
    leases: dict[str, LeaseRecord],
    event: history.LeaseSuspend | history.LeaseResume,
    uplink_mbps: float,
) -> None:
    lease = leases.get(event.lease)
    if lease is None or lease.outcome is not None:
        raise LomaraError(
            "invalid",
            f"lease {event.lease} is suspended or resumed at {event.time}, "
            "before its lease_start or after its lease_end",
        )
    if lease.changes is None:
        lease.changes = []
    lease.changes.append((event.time, uplink_mbps))


def _index_tasks(run: Run, events: list[_TaskEvent]) -> None:
    """Derive the pending periods and the phases. A lease among `events` shows a new group."""
    task_weights: dict[str, float] = {}
    tenant_weights: dict[str, float] = {}
    start_times: dict[str, float] = {}  # Of the pending tasks.
    # A task is in the group of its first lease from its submission.
    groups = {
        name: event.tasks
        for event in reversed(events)
        if isinstance(event, LeaseStart)
        for name in event.tasks
    }
    end_time = run.end.time
    next_times = [event.time for event in events[1:]] + [end_time]
    previous_key = None
    for event, next_time in zip(events, next_times, strict=False):
        if isinstance(event, TaskStart):
            run.tasks[event.task] = event
            run.pending_periods.setdefault(event.task, [])
            start_times.setdefault(event.task, event.time)
            task_weights[event.task] = event.weight
            tenant_weights[event.tenant] = event.tenant_weight
        elif isinstance(event, history.WeightSet):
            (task_weights if event.name in run.tasks else tenant_weights)[event.name] = event.weight
        elif isinstance(event, LeaseStart):
            groups.update(dict.fromkeys(event.tasks, event.tasks))
        elif event.task in start_times:
            period = (start_times.pop(event.task), min(event.time, end_time))
            run.pending_periods[event.task].append(period)
        phase_end = min(next_time, end_time)
        if event.time >= phase_end:
            continue
        weights = {name: task_weights[name] for name in start_times}
        key = (weights, dict(tenant_weights), dict(groups))
        if weights and key == previous_key:
            run.phases[-1].end_time = phase_end
        elif weights:
            tenants = {name: run.tasks[name].tenant for name in weights}
            effective_weights = {
                name: tenant_weights[tenants[name]] * fraction
                for name, fraction in _normalize_weights(weights, tenants).items()
            }
            fractions = _normalize_weights(effective_weights, groups)
            run.phases.append(
                Phase(event.time, phase_end, weights, key[1], effective_weights, fractions)
            )
        previous_key = key
    for name, start_time in start_times.items():
        run.pending_periods[name].append((start_time, end_time))


def _normalize_weights(weights: dict[str, float], groups: Mapping[str, object]) -> dict[str, float]:
    """Divide each weight by the total of its group. A name without a group is alone."""
    totals: dict[object, float] = defaultdict(float)
    for name, weight in weights.items():
        totals[groups.get(name, name)] += weight
    return {name: weight / totals[groups.get(name, name)] for name, weight in weights.items()}


def _require_known_tasks(run: Run, leased_tasks: Iterable[str]) -> None:
    names = set(leased_tasks)
    names.update(version.task for version in run.versions)
    names.update(pending.task for pending in run.pending_lists)
    if unknown_names := sorted(names - run.tasks.keys()):
        raise LomaraError("invalid", f"task {unknown_names[0]} has no task_start line")
