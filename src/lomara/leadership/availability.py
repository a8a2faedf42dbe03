"""Why boxes that have a task's dataset do not run it, with a count for each cause."""

from collections import Counter
from typing import NamedTuple

from lomara.core.boxes.site_rules import get_site_rules
from lomara.protocol.box import Capacity
from lomara.protocol.eligibility import find_unmet_condition, get_bundle_key, has_code, is_withdrawn
from lomara.protocol.site_selection import is_site_selected
from lomara.scheduling.fleet import BoxKind
from lomara.scheduling.requirements import Requirements
from lomara.scheduling.scheduler import Scheduler


class Cause(NamedTuple):
    code: str  # The key in ShareStatus.unavailable_box_counts.
    setting: str  # The key of the task file that is at fault. Empty if none is.
    description: str  # A predicate of several boxes.


PAUSED = Cause("paused", "", "are at a paused site")
OUTSIDE_HOURS = Cause("outside_hours", "", "are at a site outside its hours")
MOVING = Cause("moving", "", "are at a site that is moving to another cell")
WITHDRAWN = Cause("withdrawn", "", "have withdrawn from it")
OFFLINE = Cause("offline", "", "are offline")
FAILING = Cause("failing", "", "failed their last lease (see the task's errors)")


def _find_refusal(job: Requirements, capacity: Capacity) -> Cause | None:
    """Return why boxes that have the job's dataset would refuse it even with its code."""
    spec = job.spec
    if not is_site_selected(spec.get_site_selection(), capacity.site):
        key = "evaluation_sites" if spec.max_versions == 0 and spec.evaluation_sites else "sites"
        return Cause("unselected", key, f"are outside its `{key}`")
    if is_withdrawn(capacity, job.tenants, job.tasks):
        return WITHDRAWN
    if capacity.tenants is not None and not set(job.tenants).issubset(capacity.tenants):
        return Cause("tenant", "tenant", "do not accept its tenant")
    if (condition := find_unmet_condition(capacity, spec)) is None:
        return None
    keys: tuple[str, ...] = (
        "config",
        "tensor_order",
        "encoding",
        "arrays",
        "frozen_tensors",
        "gpus",
        "memory_mb",
    )
    keys += ("local_tensors", "state_from")
    setting = next((key for key in keys if key in condition), "privacy")
    rules = capacity.privacy
    if rules and spec.min_updates < rules.min_boxes:
        setting = (
            "privacy" if rules.find_violation(spec.privacy, rules.min_boxes) else "min_updates"
        )
    return Cause("condition", setting, f"cannot run it because {condition}")


def _find_cause(scheduler: Scheduler, job: Requirements, kind: BoxKind) -> Cause | None:
    """Of several causes, return the most lasting one."""
    spec, capacity = job.spec, kind.capacity
    if not job.is_offered_by(capacity):
        if refusal := _find_refusal(job, capacity):
            return refusal
        if has_code(capacity, spec):
            if (rules := get_site_rules(scheduler.state, kind.site)).is_paused:
                return PAUSED
            return OUTSIDE_HOURS if rules.is_outside_hours else MOVING
        if spec.bundle is None:
            return Cause("trainer", "trainer", f"lack trainer {spec.trainer!r}")
        approval = f"their site's approval of bundle {get_bundle_key(spec.bundle)}"
        return Cause("unapproved", "bundle", f"lack {approval}, or [bundles] in their policy")
    if capacity.compute_units < spec.compute_units:
        description = f"declare less than compute_units={spec.compute_units:g}"
        return Cause("compute_units", "compute_units", description)
    return None if kind.is_online else OFFLINE


def count_unavailable_boxes(scheduler: Scheduler, job: Requirements) -> Counter[Cause]:
    """Count those that the job is not offered to. A failing box still gets leases."""
    census = scheduler.fleet.take_census(scheduler.state.time)
    counts: Counter[Cause] = Counter()
    for kind, count in census.kinds.get(job.spec.dataset, ()):
        if cause := _find_cause(scheduler, job, kind):
            counts[cause] += count
    return counts


def describe_causes(counts: Counter[Cause], dataset: str) -> str:
    return "; ".join(
        f"{count} with dataset {dataset!r} {cause.description}"
        for cause, count in counts.most_common()
    )
