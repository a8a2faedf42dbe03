"""The updates that wait in format 3 keep their own bases."""

from support.stored_state import get_frozen_state, replay_format_3_log

from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.statistics import plan_statistics
from lomara.migration.frozen.core.rounds import seal_round


def test_waiting_stale_sum_takes_its_base_from_the_retained_model():
    state = replay_format_3_log().replica.convert_state()[0]
    job = state.jobs["batchnorm"]

    plan = plan_statistics(state, job, job.open_round, HeadWeights(job.open_round, job.tasks))

    assert (plan.latest_version, plan.base_weights) == (1, {0: 10 * 2**-0.5})
    assert [blob.id for blob in plan.base_models[0]] == [state.tasks[job.name].versions[0].model_id]


def test_staleness_in_the_open_round_counts_the_sealed_one():
    log = replay_format_3_log()
    stored_job = get_frozen_state(log).jobs["batchnorm"]
    seal_round(log.replica.context, stored_job)
    stored_job.open_round.entries = list(stored_job.sealed_round.entries)

    job = log.replica.convert_state()[0].jobs["batchnorm"]

    entries = job.sealed_round.entries + job.open_round.entries
    assert [(entry.staleness, entry.base_version) for entry in entries] == [(1, 0), (1, 1)]
