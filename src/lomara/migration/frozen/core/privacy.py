"""What differential privacy changes in a task's rounds. docs/privacy.md has the guarantee."""

from msgspec.structs import replace

from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.demand import refresh_demand
from lomara.migration.frozen.core.state import Round
from lomara.migration.frozen.protocol.tasks import PrivacyBudget


def exhaust_budgets(context: Context) -> None:
    """After a restore: the lost history may have published versions up to each task's budget."""
    state = context.state
    for task in state.tasks.values():
        job, budget, latest = state.jobs[task.job], task.info.privacy, task.versions[-1].number
        if budget is None or latest == budget.last_version:
            continue
        spent = PrivacyBudget(budget.noise_multiplier, budget.epsilons, latest)
        task.info = replace(task.info, privacy=spent)
        task.pending_changes = []
        job.spec = replace(job.spec, max_versions=latest)
        if task.status != "cancelled":
            task.status = "finished"
        if job.sealed_round is not None:
            # A second aggregation would publish the same sum with other noise.
            _prepend_round(job.open_round, job.sealed_round)
            job.sealed_round = None
        refresh_demand(context, job)


def _prepend_round(current: Round, earlier: Round) -> None:
    """The updates stay stored and listed as pending."""
    offset = earlier.sums[-1].end_index
    current.sums = earlier.sums + [
        replace(item, start_index=item.start_index + offset, end_index=item.end_index + offset)
        for item in current.sums
    ]
    current.entries = earlier.entries + current.entries
    current.boxes |= earlier.boxes
    current.total_weight += earlier.total_weight
