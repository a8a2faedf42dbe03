"""The evaluations of a site with min_sum_size, whose result is one mean over several boxes.

A gateway's worker keeps each box's values and reports only that it has them. Once the site's boxes
have evaluated a version, the state reserves them as the members of a mean. The order that lets the
mean leave the site is sent only after that reservation commits.
"""

from collections import defaultdict

from lomara.core.context import Context
from lomara.core.evaluations.retries import list_failing_boxes
from lomara.core.evaluations.state import HeldEvaluation, ReservedMean
from lomara.core.evaluations.strata import RECONNECT_SECONDS, can_evaluate
from lomara.core.state import Box, ClusterState, Task, Version
from lomara.core.tasks.error_counts import record_error
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.link import PoolEvaluations
from lomara.protocol.tasks import STANDARD_SCALARS

# Real seconds.
ORDER_INTERVAL_SECONDS = 2.0
MEAN_TIMEOUT_SECONDS = 30.0


def can_be_leased(task: Task, box: Box) -> bool:
    return box.worker is not None and can_evaluate(task, box)


def review_means(
    context: Context, task: Task, version: Version, missing_boxes: list[str]
) -> list[str]:
    """Order the means that are complete. Return those of missing_boxes that need a lease.

    A box is left out if its result is held, or if no mean could include it.
    """
    state, evaluation = context.state, task.open_evaluations[version.number]
    unpooled_boxes: list[str] = []
    boxes_by_site: defaultdict[str, list[str]] = defaultdict(list)
    for name in missing_boxes:
        site = state.boxes[name].site
        if state.gateway_sites.get(site, 1) > 1:
            boxes_by_site[site].append(name)
        else:
            unpooled_boxes.append(name)
    if not (boxes_by_site or evaluation.held):
        return unpooled_boxes
    held = {name: item for name, item in evaluation.held.items() if _is_usable(state, item)}
    pooled_boxes: list[str] = []
    for box_names in boxes_by_site.values():
        pooled_boxes += _review_site(context, task, version, box_names, held)
    evaluation.held = {name: held[name] for name in pooled_boxes if name in held}
    return unpooled_boxes + [name for name in pooled_boxes if name not in held]


def _is_usable(state: ClusterState, item: HeldEvaluation) -> bool:
    worker = state.workers.get(item.worker)
    return (
        worker is not None
        and worker.session == item.session
        and worker.info.site not in state.revoked["site"]
    )


def _review_site(
    context: Context,
    task: Task,
    version: Version,
    box_names: list[str],
    held: dict[str, HeldEvaluation],
) -> list[str]:
    """Return those of one site's box_names that can still enter a mean."""
    state = context.state
    min_sum_size = state.gateway_sites[state.boxes[box_names[0]].site]
    reserved_boxes = {name for mean in version.reserved_means for name in mean.boxes}
    free_boxes = [name for name in box_names if name not in reserved_boxes]
    for name in free_boxes:
        item = held.get(name)
        if item and (name in state.revoked["box"] or item.serial in state.revoked["serial"]):
            del held[name]
    members = tuple(name for name in free_boxes if name in held)
    expected_boxes = free_boxes
    if version is not task.versions[-1]:  # A failing box's next attempt can be minutes away.
        failing_boxes = set(list_failing_boxes(task))
        expected_boxes = [x for x in free_boxes if x in held or x not in failing_boxes]
    if len(members) >= min_sum_size and not _is_member_expected(state, task, expected_boxes, held):
        version.reserved_means.append(ReservedMean(members))
        free_boxes = [name for name in free_boxes if name not in held]
    usable_boxes = free_boxes if len(free_boxes) >= min_sum_size else []
    for mean in version.reserved_means:
        if mean.is_abandoned or len(mean.boxes) < min_sum_size or set(mean.boxes) - set(box_names):
            continue
        _advance_mean(context, task, version, mean, held)
        if not mean.is_abandoned:
            usable_boxes += mean.boxes
    return usable_boxes


def _is_member_expected(
    state: ClusterState, task: Task, box_names: list[str], held: dict[str, HeldEvaluation]
) -> bool:
    """A mean can take no further box once it has left, so it waits briefly for an absent one."""
    others = [state.boxes[name] for name in box_names if name not in held]
    if any(can_be_leased(task, box) for box in others):
        return True
    if not others:
        return False
    wait_seconds = state.clock.to_cluster_seconds(RECONNECT_SECONDS)
    if task.spec.max_versions == 0:
        wait_seconds = MAX_HOLD_SECONDS
    times = [held[name].time for name in box_names if name in held]
    return state.time < max(times + [box.offline_time for box in others]) + wait_seconds


def _advance_mean(
    context: Context,
    task: Task,
    version: Version,
    mean: ReservedMean,
    held: dict[str, HeldEvaluation],
) -> None:
    """Repeat the order until the mean commits, or else have all its boxes evaluate again.

    A gateway gives a lease's result to only one set of leases, so a loss invalidates the others.
    """
    state = context.state
    is_complete = all(name in held for name in mean.boxes)
    if mean.timeout_time is None:
        if not is_complete:
            return
        mean.timeout_time = state.get_time_after(MEAN_TIMEOUT_SECONDS)
    if not is_complete or state.time >= mean.timeout_time:
        if is_complete:
            mean.attempt_count += 1
            record_error(task, state.boxes[mean.boxes[0]], "evaluate.no_mean", state.time)
        mean.timeout_time = None
        for name in mean.boxes:
            held.pop(name, None)
    elif state.time >= mean.next_order_time:
        mean.next_order_time = state.get_time_after(ORDER_INTERVAL_SECONDS)
        _send_order(context, task, version, [held[name] for name in mean.boxes])


def _send_order(
    context: Context, task: Task, version: Version, items: list[HeldEvaluation]
) -> None:
    state, spec = context.state, task.spec
    leases: dict[str, list[str]] = {}
    for item in items:
        leases.setdefault(state.workers[item.worker].info.bulk_address, []).append(item.lease)
    collector = state.workers[items[0].worker].info
    order = PoolEvaluations(
        task=spec.name,
        version=version.number,
        leases=leases,
        scalars=(*STANDARD_SCALARS, *spec.scalars),
        max_sample_count=spec.max_sample_count,
        arrays=spec.arrays or None,
        min_sum_size=state.gateway_sites[collector.site],
    )
    context.orders[collector.name].append(order)
