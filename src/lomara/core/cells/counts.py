"""What a cell learns of the others: their counts of a round, its quotas, and the median norms."""

from lomara.core.cells.messages import MediansChanged, QuotasChanged
from lomara.core.cells.outbox import send_message
from lomara.core.cells.state import Medians, Quota, RoundCount
from lomara.core.commands import DelayRound
from lomara.core.context import Context
from lomara.core.jobs.demand import refresh_demand
from lomara.core.jobs.inputs import find_unreadable_inputs
from lomara.core.rounds.sealing import advance_round, delay_round
from lomara.core.state import Job
from lomara.core.updates.limits import review_limits

# Cluster seconds. A delay returns from the other cells with a rounding error.
DELAY_TOLERANCE_SECONDS = 1e-3


def set_remote_counts(context: Context, counts: dict[str, RoundCount]) -> None:
    """A count of another revision may be of another round."""
    state = context.state
    for name, count in counts.items():
        job = state.jobs.get(name)
        if job is None or job.revision != count.revision:
            continue
        current = job.open_round
        current.remote = count
        current.min_box_count = max(current.min_box_count, count.min_box_count)
        for task in count.empty_counts:
            current.empty_boxes.setdefault(task, set())
        if count.delayed_seconds > current.delayed_seconds + DELAY_TOLERANCE_SECONDS:
            delay_round(context, DelayRound(name, current.open_time + count.delayed_seconds))
        if count.pending_sums != job.remote_sums:
            was_stalled = bool(find_unreadable_inputs(state, job))
            job.remote_sums = count.pending_sums
            if was_stalled != bool(find_unreadable_inputs(state, job)):
                refresh_demand(context, job, changed=True)
        advance_round(context, job)


def distribute_quotas(context: Context, quotas_by_cell: dict[int, dict[str, Quota]]) -> None:
    for cell, quotas in quotas_by_cell.items():
        if cell == context.state.cell:
            set_quotas(context, quotas)
        else:
            send_message(context.state, [cell], QuotasChanged(quotas))


def set_quotas(context: Context, quotas: dict[str, Quota]) -> None:
    """The scheduler adopts a limit at once, and an entitlement at its next refresh."""
    for name, quota in quotas.items():
        job = context.state.jobs[name]
        previous_limit, job.quota = job.lease_limit, quota
        if job.lease_limit != previous_limit:
            context.observer.on_job_changed(job)


def distribute_medians(context: Context, medians_by_job: dict[str, Medians]) -> None:
    """In a cell other than the root, which has no active_cells, this only sets them."""
    state = context.state
    for name, medians in medians_by_job.items():
        set_medians(context, state.jobs[name], medians)
    send_message(state, state.active_cells, MediansChanged(medians_by_job))


def set_medians(context: Context, job: Job, medians: Medians) -> None:
    job.norms.median_norm, job.norms.median_sample_count = medians.norm, medians.sample_count
    review_limits(context, job)
