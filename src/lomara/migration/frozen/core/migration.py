"""The passage of a state from the rules of one log format to those of a later one."""

from lomara.migration.frozen.core.changes import recompute_contributors
from lomara.migration.frozen.core.commands import ChangeTask
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import (
    finish_if_complete,
    get_latest_version,
    is_waiting_for_members,
    refresh_demand,
)
from lomara.migration.frozen.core.evaluations import mark_if_fully_evaluated, start_evaluation
from lomara.migration.frozen.core.jobs import split_job
from lomara.migration.frozen.core.leases import get_base_version, get_job_leases
from lomara.migration.frozen.core.lost_versions import release_placeholders
from lomara.migration.frozen.core.receipts import mark_format_2_answers_forgotten
from lomara.migration.frozen.core.retention import list_versions
from lomara.migration.frozen.core.rounds import revoke_unusable_leases
from lomara.migration.frozen.core.site_state import SiteUse, TaskRecord, get_record_key
from lomara.migration.frozen.core.spec_limits import MAX_SETTINGS_BYTES, measure_job_settings
from lomara.migration.frozen.core.state import ClusterState, Job
from lomara.migration.frozen.core.tasks import change_task, start_complete_family


def upgrade_state(context: Context, format_version: int) -> None:
    """Apply the following commands by the rules of format_version.

    Every replica calls this before the same command. The version falls only in an empty state,
    before the first batch of a log that an earlier release began.
    """
    state = context.state
    previous_version, state.format_version = state.format_version, format_version
    if previous_version == 1 < format_version:
        for job in state.jobs.values():
            job.max_sample_count = 0
    if previous_version < 3 <= format_version:
        mark_format_2_answers_forgotten(state)
        _clear_times_without_origin(state)
        _record_initial_digests(state)
        for job in state.jobs.values():
            job.tenants = tuple(state.tasks[name].spec.tenant for name in job.tasks)
            _record_evaluators(state, job)
        for job in state.jobs.values():
            revoke_unusable_leases(context, job)
            finish_if_complete(state, state.tasks[job.tasks[0]], job)
            refresh_demand(context, job)
        if state.log_gap:
            state.log_gap = None
            release_placeholders(context)
        for job in list(state.jobs.values()):
            if job.pending_split:
                split_job(context, job, job.pending_split)
            elif job.spec.merge_family and is_waiting_for_members(job):
                start_complete_family(context, job.spec.merge_family)
        _pause_oversized_tasks(context)


def _pause_oversized_tasks(context: Context) -> None:
    """Pause members, each of which leaves its merged job, until a box can read the job's grant."""
    state = context.state
    for name, task in state.tasks.items():
        job = state.jobs[task.job]
        if task.status == "running" and measure_job_settings(state, job) > MAX_SETTINGS_BYTES:
            change_task(context, ChangeTask(name, "pause"))


def _record_evaluators(state: ClusterState, job: Job) -> None:
    """Format 2 did not store who evaluated a version, so exclude every box known to be past it."""
    job.evaluators = set(job.contributors)
    for lease in get_job_leases(state, job):
        if lease.evaluate:
            start_evaluation(state, lease, job)
        elif get_base_version(lease) == get_latest_version(state, job):
            job.evaluators.add(lease.box)
    for name in job.tasks:
        if (latest := state.tasks[name].versions[-1]).evaluation_count:
            latest.evaluated_boxes = set(job.evaluators)
        for version in list_versions(state.tasks[name]):
            mark_if_fully_evaluated(job, version)
    recompute_contributors(job)


def _clear_times_without_origin(state: ClusterState) -> None:
    """A snapshot of format 2 counts the times of format 1's leases from the Unix epoch."""
    max_time = state.clock.to_real_seconds(state.time)
    for record in (record for records in state.task_records.values() for record in records):
        for use in record.sites.values():
            if (use.first_wall_time or 0.0) <= max_time:
                use.first_wall_time = None
            if (use.last_wall_time or 0.0) <= max_time:
                use.last_wall_time = None


def _record_initial_digests(state: ClusterState) -> None:
    """Format 2 dropped the record of version 0, but also audited each accepted model's digest."""
    submissions = (entry for entry in state.audit_log if entry.action == "submit_task")
    digests = {entry.target: entry.detail.partition(" digest=")[2] for entry in submissions}
    for name, task in state.tasks.items():
        first = list_versions(task)[0]
        task.initial_digest = first.digest if first.number == 0 else digests.get(name, "")


def complete_format_1_snapshot(state: ClusterState) -> None:
    """Add the offline times and the task records, which a snapshot of format 1 lacks."""
    for box in state.boxes.values():
        if box.worker is None and box.offline_time < 0:
            box.offline_time = state.time
    for name, task in state.tasks.items():
        key, counts = get_record_key(name, task.id), task.site_update_counts
        if key not in state.task_records and (counts or state.jobs[task.job].leases):
            sites = {site: SiteUse(count, count, None, None) for site, count in counts.items()}
            state.task_records[key] = [TaskRecord(task.spec, sites)]
