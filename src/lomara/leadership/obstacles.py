"""Why a fleet cannot run a task, with the required and the available amounts."""

from collections import Counter

import numpy as np

from lomara.protocol.eligibility import find_unmet_condition, get_bundle_key, has_code, is_withdrawn
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling.requirements import FleetSnapshot, Requirements
from lomara.scheduling.scheduler import Scheduler

# A snapshot of a large fleet costs as much as 100 leases, so submissions share one until this
# fraction of the boxes has changed.
SNAPSHOT_TOLERANCE = 0.01


def check_feasibility(
    scheduler: Scheduler, spec: TaskSpec, download_bytes: int, upload_bytes: int
) -> list[str]:
    """Return why no known box, online or not, can run the task or reach its minimum."""
    job = Requirements(spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes)
    fleet = scheduler.fleet
    recent = fleet.take_snapshot(include_offline=True, tolerance=SNAPSHOT_TOLERANCE)
    if not find_obstacles(job, recent):
        return []
    # A single new box can remove an obstacle, so only a current snapshot may report one.
    return find_obstacles(job, fleet.take_snapshot(include_offline=True))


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
