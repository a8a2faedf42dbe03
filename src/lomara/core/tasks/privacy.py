"""What differential privacy changes in a task's rounds. docs/privacy.md has the guarantee."""

from msgspec.structs import replace

from lomara.core.cells.state import Reopening
from lomara.core.context import Context
from lomara.core.jobs.demand import refresh_demand
from lomara.core.rounds.packed_parts import list_entries, sum_box_weights
from lomara.core.rounds.reopening import rebuild_round
from lomara.core.state import ClusterState, Job, Round
from lomara.protocol.tasks import PrivacyBudget


def compute_noise_deviation(state: ClusterState, job: Job, sealed: Round) -> float:
    """Return the standard deviation of the noise on each element of the round's sum, or 0.

    It grows with the largest total weight of one box, which may have several updates in the round.
    So every version costs the same part of the budget.
    """
    budget = state.tasks[job.tasks[0]].info.privacy
    if budget is None or job.spec.privacy is None:
        return 0.0
    weights = sum_box_weights(list_entries(sealed))
    return budget.noise_multiplier * job.spec.privacy.clip_norm * max(weights.values())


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
            rebuild_round(context, job, Reopening(job.open_round.serial + 1))
        refresh_demand(context, job, changed=True)
