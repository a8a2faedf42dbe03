"""Why a task can or cannot get leases, with the required and the available amounts."""

import math
from collections import Counter

import numpy as np

from lomara.protocol.api import Outlook, ShareStatus
from lomara.protocol.eligibility import find_unmet_condition, get_bundle_key, has_code, is_withdrawn
from lomara.scheduling import policy
from lomara.scheduling.drf import FloatArray, find_dominant_share
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import count_floor_slots, get_slot_demand
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.requirements import FleetSnapshot, Requirements

RESOURCE_NAMES = ("slots", "compute", "uplink")
FAILURE_STREAK = 3


def find_obstacles(job: Requirements, fleet: FleetSnapshot) -> list[str]:
    """Return why no box of `fleet` can run the job, or too few for a round to publish."""
    spec = job.spec
    box_count = len(fleet.uplinks)
    if box_count == 0:
        return [f"no box is connected; a round needs min_updates={spec.min_updates} boxes"]
    offering = job.find_offering_boxes(fleet)
    if not offering.any():
        return [_describe_missing_offer(job, fleet)]
    large_enough = offering & job.find_large_enough_boxes(fleet)
    if not large_enough.any():
        uplink = f" and uplink_mbps={spec.uplink_mbps:g}" if spec.uplink_mbps else ""
        return [
            f"a lease needs compute_units={spec.compute_units:g}{uplink}, but the boxes with "
            f"dataset {spec.dataset!r} declare at most {fleet.compute_units[offering].max():g} "
            f"compute units and {fleet.uplinks[offering].max():g} Mbps"
        ]
    durations = job.compute_durations(fleet, spec.min_work_fraction)[large_enough]
    eligible_count = int((durations <= job.time_limit).sum())
    if eligible_count == 0:
        return [
            f"the fastest box needs {durations.min():.0f} s to download, train and upload, but "
            f"(max_staleness + 1) * round_seconds is {job.time_limit:g} s"
        ]
    if eligible_count < spec.min_updates:
        return [
            f"a round needs min_updates={spec.min_updates} boxes, but only {eligible_count} can "
            f"run the task: {int(offering.sum())} of {box_count} offer it, {len(durations)} fit "
            f"its slice, and {eligible_count} can finish within {job.time_limit:g} s"
        ]
    return []


def _describe_missing_offer(job: Requirements, fleet: FleetSnapshot) -> str:
    spec = job.spec
    counts = np.bincount(fleet.group_indices, minlength=len(fleet.groups)).tolist()
    groups = list(zip(fleet.groups, counts, strict=True))
    dataset_count = sum(count for group, count in groups if spec.dataset in group.datasets)
    code_count = sum(count for group, count in groups if has_code(group, spec))
    code = f"have trainer {spec.trainer!r}"
    if spec.bundle is not None:
        code = (
            f"may run bundle {get_bundle_key(spec.bundle)}, which needs the site's approval and "
            f"[bundles] in the box's policy"
        )
    refusals: Counter[str] = Counter()
    for group, count in groups:
        if is_withdrawn(group, job.tenants, job.tasks):
            refusals["have withdrawn from it"] += count
        elif spec.dataset in group.datasets and (condition := find_unmet_condition(group, spec)):
            refusals[f"cannot run it because {condition}"] += count
    return (
        f"none of {sum(counts)} boxes offers the task to tenant {spec.tenant!r}: "
        f"{dataset_count} offer dataset {spec.dataset!r} and {code_count} {code}"
    ) + "".join(f"; {count} {refusal}" for refusal, count in refusals.items() if count)


def describe_share(
    job: JobState, fraction: float, capacity: FloatArray, outlook: Outlook, now: float
) -> ShareStatus:
    """`fraction` is the task's part of the job, and `capacity` is the online fleet's."""
    ledger = job.ledger
    slot_count = max(0.0, ledger.slot_count) * fraction
    usage = slot_count * np.array(get_slot_demand(job))
    resource, dominant_share = find_dominant_share(usage, np.maximum(capacity, 1e-9))
    received, entitled = ledger.get_window_totals(now)
    if entitled > 1e-6 and job.lag_seconds > policy.FLOOR_LAG_SECONDS and not job.obstacles:
        # What it has met outweighs the forecast.
        outlook.expected_share = min(received / entitled, 1.0)
        outlook.conflicting_tasks = [name for name, _ in job.conflicts.most_common(5)]
        if not job.conflicts and job.lease_count < (job.job.spec.max_leases or math.inf):
            outlook.limiting_setting = "max_staleness"
    return ShareStatus(
        running_slot_count=slot_count,
        entitled_slot_count=ledger.entitled_slot_count * fraction,
        window_share=received / entitled if entitled > 1e-6 else None,
        eligible_box_count=job.supply.box_count,
        reason=_describe_wait(job, now) if job.is_pending else "",
        window_device_seconds=received * fraction,
        window_entitled_seconds=entitled * fraction,
        dominant_resource=RESOURCE_NAMES[resource],
        dominant_share=dominant_share,
        floor_slot_count=count_floor_slots(job) * fraction,
        outlook=outlook if job.is_pending else None,
    )


def _describe_wait(job: JobState, now: float) -> str:
    core, spec, ledger = job.job, job.job.spec, job.ledger
    used_count = len(core.leases) + len(core.contributors)
    if job.obstacles:
        return job.obstacles[0]
    if job.failure_count >= FAILURE_STREAK:
        return (
            f"its last {job.failure_count} leases failed, expired or were refused, so each box "
            f"retries it after a growing delay; see the task's errors"
        )
    if core.demand == "none":
        return "the next model version is being aggregated"
    if job.lease_count >= (spec.max_leases or math.inf):
        return f"it holds max_leases={spec.max_leases} leases"
    if used_count >= job.supply.box_count:
        return (
            f"all {job.supply.box_count} eligible boxes hold a lease or have contributed to the "
            f"latest version"
        )
    if job.finish_time - now < job.supply.lease_seconds and not job.is_round_late(now):
        return (
            f"a lease takes about {job.supply.lease_seconds:.0f} s, but its update would be stale "
            f"in {max(0.0, job.finish_time - now):.0f} s; leasing resumes with the next version"
        )
    if job.is_deferred:
        return f"no aggregator has spool space for an update of {core.upload_bytes} bytes"
    if job.lease_count >= job.paced_lease_count:
        return (
            f"it is paced at {job.lease_count} leases, so that each {WINDOW_SECONDS:.0f} s window "
            f"gets its part of the round"
        )
    if job.projected_lag > policy.FLOOR_LAG_SECONDS:
        return (
            f"it holds {ledger.slot_count:.0f} of the {count_floor_slots(job):.0f} slots of its "
            f"floor, and its other boxes are too slow or run leases that cannot be suspended"
        )
    return "it is above its floor, and shares the remaining capacity by dominant resource fairness"
