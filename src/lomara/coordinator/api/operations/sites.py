"""What a site's administrator sees and decides."""

import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.failing_boxes import FailingBoxes
from lomara.coordinator.site_hours import is_outside_hours
from lomara.core.boxes.site_rules import get_declared_capacity, get_site_rules
from lomara.core.commands import SetSiteRules
from lomara.core.site_state import SiteUse, get_record_key
from lomara.core.state import Box, ClusterState, Task
from lomara.core.tasks.administration import get_task
from lomara.core.tasks.records import get_records, is_current_record
from lomara.protocol import site_api
from lomara.protocol.eligibility import get_withdrawal_key
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import is_same_spec
from lomara.protocol.site_api import SiteRules
from lomara.protocol.site_selection import is_site_selected
from lomara.protocol.spec_encoding import convert_to_table
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.versions import UNKNOWN_VERSION

MAX_WITHDRAWAL_COUNT = 256
# Every release's list of a site's tasks has these keys, which convert_to_table omits if null.
_NULLABLE_SPEC_KEYS = ("bundle", "privacy", "best_metric", "best_mode")


def has_site_joined(state: ClusterState, site: str) -> bool:
    return (
        site in state.site_cells
        or site in state.enrolled_boxes.values()
        or site in state.enrolled_gateways.values()
        or any(token.site == site for token in state.enrolment_tokens.values())
        or any(box.site == site for box in state.boxes.values())
    )


def check_site_exists(state: ClusterState, site: str, advice: str) -> None:
    """Refuse a mistyped name, with which withdrawing access would only seem to succeed."""
    if not (site in state.site_rules or has_site_joined(state, site)):
        raise LomaraError("not_found", f"site {site!r} has no boxes and no tokens; {advice}")


def get_rules(call: Call) -> SiteRules:
    """Return the rules of the path's site, if the caller may administer it."""
    site = call.parameters["site"]
    call.check_site(site)
    if call.identity.role != "site_admin":  # An administrator may set rules before any box enrols.
        check_site_exists(call.state, site, "check the name")
    return get_site_rules(call.state, site)


def change_rules(call: Call, detail: str = "", **fields: Any) -> Change:
    site = call.parameters["site"]
    return Change([SetSiteRules(site, replace(get_rules(call), **fields))], site, detail)


def get_site(call: Call) -> SiteRules:
    return get_rules(call)


def pause_site(call: Call) -> Change:
    return change_rules(call, is_paused=True)


def resume_site(call: Call) -> Change:
    return change_rules(call, is_paused=False)


def set_site_hours(call: Call) -> Change:
    hours = call.decode_body(site_api.AllowedHours)
    detail = f"windows={list(hours.windows)} time_zone={hours.time_zone}"
    is_outside = is_outside_hours(hours, time.time())
    return change_rules(call, detail, hours=hours, is_outside_hours=is_outside)


def withdraw_site(call: Call) -> Change:
    rules, spec = get_rules(call), get_task(call.state, call.parameters["task"]).spec
    withdrawals = {*rules.withdrawals, get_withdrawal_key(spec.tenant, spec.name)}
    if len(withdrawals) > MAX_WITHDRAWAL_COUNT:
        raise LomaraError(
            "too_large", f"the site has {MAX_WITHDRAWAL_COUNT} withdrawals; rejoin deleted tasks"
        )
    return change_rules(call, f"task={spec.name}", withdrawals=tuple(sorted(withdrawals)))


def rejoin_site(call: Call) -> Change:
    rules, name = get_rules(call), call.parameters["task"]
    tenant, task = call.decode_body(site_api.RejoinRequest).tenant, call.state.tasks.get(name)
    keys = [key for key in rules.withdrawals if key.partition("/")[2] == name]
    if task and tenant in (None, task.spec.tenant):
        keys = [get_withdrawal_key(task.spec.tenant, name)]
    elif tenant:
        keys = [key for key in keys if key == get_withdrawal_key(tenant, name)]
    if not keys:
        owner = f" of tenant {tenant!r}" if tenant else ""
        raise LomaraError("not_found", f"task {name!r}{owner} does not exist")
    if len(keys) > 1:
        raise LomaraError(
            "conflict", f"the site has withdrawn from {', '.join(keys)}; choose one with --tenant"
        )
    withdrawals = tuple(key for key in rules.withdrawals if key not in keys)
    return change_rules(call, f"task={name}", withdrawals=withdrawals)


def list_site_boxes(call: Call) -> site_api.BoxList:
    get_rules(call)
    boxes = {box.name: box for box in list_cell_boxes(call).boxes}
    for answer in call.decode_cell_answers(site_api.BoxList):
        boxes |= {box.name: box for box in answer.boxes}
    return site_api.BoxList([boxes[name] for name in sorted(boxes)])


def list_cell_boxes(call: Call) -> site_api.BoxList:
    state, site = call.state, call.parameters["site"]
    names = {name for name, box_site in state.enrolled_boxes.items() if box_site == site}
    names.update(box.name for box in _list_boxes(state, site))
    revoked_names = names if site in state.revoked["site"] else set(state.revoked["box"])
    boxes = [_describe_box(state, name, name in revoked_names) for name in sorted(names)]
    failing_boxes = FailingBoxes(call.controller)

    def add_failing_tasks() -> Iterator[None]:
        yield from failing_boxes.collect_tasks(names)
        for box in boxes:
            box.failing_tasks = failing_boxes.list_tasks(box.name)
            yield

    call.builder.add_steps(add_failing_tasks())
    return site_api.BoxList(boxes)


def _list_boxes(state: ClusterState, site: str) -> list[Box]:
    return [box for box in state.boxes.values() if box.site == site]


def _describe_box(state: ClusterState, name: str, is_revoked: bool) -> site_api.BoxStatus:
    box = state.boxes.get(name)
    if box is None:
        return site_api.BoxStatus(name, False, is_revoked, None)
    declared = get_declared_capacity(box)
    # The conversion is late by every later outage, in which cluster time stands still.
    offline_wall_time = box.offline_wall_time or state.get_wall_time(box.offline_time)
    return site_api.BoxStatus(
        name=name,
        is_online=box.worker is not None,
        is_revoked=is_revoked,
        offline_wall_time=None if box.worker else offline_wall_time,
        slot_count=declared.slot_count,
        memory_mb=declared.memory_mb,
        gpus=declared.gpus,
        datasets=declared.datasets,
        version=box.version or UNKNOWN_VERSION,
        trainers=declared.trainers,
        runs_bundles=declared.bundles != (),
        running_tasks=[
            name for x in box.leases.values() if x.running and not x.suspended for name in x.tasks
        ],
    )


def list_site_tasks(call: Call) -> site_api.SiteTaskList:
    """A site that has moved has a record of one spec in several cells."""
    get_rules(call)
    items = list_cell_site_tasks(call).tasks
    for answer in call.decode_cell_answers(site_api.SiteTaskList):
        items_by_id = defaultdict(list)
        for listed in items:
            items_by_id[listed.id].append(listed)
        for added in answer.tasks:
            unmatched = items_by_id[added.id]
            if item := next((x for x in unmatched if _is_same_record(x, added)), None):
                unmatched.remove(item)
                _add_use(item, added)
            else:
                items.append(added)
    task_indexes = {key: index for index, key in enumerate(dict.fromkeys(x.id for x in items))}
    items.sort(key=lambda x: (not x.lease_count, task_indexes[x.id], x.status != "replaced"))
    null_keys = dict.fromkeys(_NULLABLE_SPEC_KEYS)
    converted = (replace(item, spec=null_keys | convert_to_table(item.spec)) for item in items)
    return site_api.SiteTaskList(call.builder.create_list(converted))


def _is_same_record(first: site_api.SiteTask, second: site_api.SiteTask) -> bool:
    """A record has the weight of its last lease, which may differ between the cells."""
    is_same_status = (first.id, first.status) == (second.id, second.status)
    spec = replace(first.spec, weight=second.spec.weight)
    return is_same_status and is_same_spec(spec, second.spec)


def _add_use(item: site_api.SiteTask, added: site_api.SiteTask) -> None:
    item.lease_count += added.lease_count
    item.update_count += added.update_count
    times = [x.first_wall_time for x in (item, added)] + [x.last_wall_time for x in (item, added)]
    item.first_wall_time = min(filter(None, times), default=None)
    item.last_wall_time = max(filter(None, times), default=None)


def list_cell_site_tasks(call: Call) -> site_api.SiteTaskList:
    """List what has run at the site, then the active tasks that ask for its data."""
    state, site = call.state, call.parameters["site"]
    rules = get_site_rules(state, site)
    tasks = {get_record_key(name, task.id): task for name, task in state.tasks.items()}
    items = []
    for key, records in state.task_records.items():
        task = tasks.get(key)
        for record in records:
            if use := record.sites.get(site):
                is_current = task and record is records[-1] and is_current_record(record, task)
                status = "deleted" if task is None else task.status if is_current else "replaced"
                items.append(_describe_task(rules, key.partition("/")[2], status, record.spec, use))
    offers = {
        (capacity.datasets, capacity.tenants)
        for capacity in map(get_declared_capacity, _list_boxes(state, site))
    }
    for task in tasks.values():
        spec = task.spec
        if (
            task.status in ("running", "paused")
            and not _has_run(state, task, site)
            and any(
                is_site_selected(spec.get_site_selection(is_evaluation=is_evaluation), site)
                for is_evaluation in (False, True)
            )
            and any(
                spec.dataset in datasets and (tenants is None or spec.tenant in tenants)
                for datasets, tenants in offers
            )
        ):
            items.append(
                _describe_task(rules, task.id, task.status, spec, SiteUse(0, 0, None, None))
            )
    return site_api.SiteTaskList(items)


def _has_run(state: ClusterState, task: Task, site: str) -> bool:
    """Return whether the task's current spec has been leased at the site."""
    latest_records = get_records(state, task)[-1:]
    return any(site in item.sites and is_current_record(item, task) for item in latest_records)


def _describe_task(
    rules: SiteRules, task_id: str, status: str, spec: TaskSpec, use: SiteUse
) -> site_api.SiteTask:
    is_approved = spec.bundle is None or spec.bundle in rules.approvals
    return site_api.SiteTask(
        id=task_id,
        status=status,
        spec=spec,
        is_withdrawn=get_withdrawal_key(spec.tenant, spec.name) in rules.withdrawals,
        needs_approval=status in ("running", "paused") and not is_approved,
        lease_count=use.lease_count,
        update_count=use.update_count,
        first_wall_time=use.first_wall_time,
        last_wall_time=use.last_wall_time,
    )


QUERIES: tuple[Query, ...] = (get_site, list_site_boxes, list_site_tasks)
ACTIONS: tuple[Action, ...] = (pause_site, resume_site, set_site_hours, withdraw_site, rejoin_site)
