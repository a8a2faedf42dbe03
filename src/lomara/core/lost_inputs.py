"""Lets jobs continue after a forced recovery from a log that lacks their latest publications.

Each of those publications deleted its round's sums, the optimizer state and the merged model,
which the recovered state still references. An incomplete backup can lack the same blobs.
"""

import logging
import math

from lomara.core.blobs import release_blob
from lomara.core.context import Context
from lomara.core.demand import refresh_demand
from lomara.core.leases import get_job_leases, revoke_lease
from lomara.core.rounds import advance_round, create_round, list_sum_ids
from lomara.core.state import ClusterState, Job, Round
from lomara.protocol.identifiers import get_history_id
from lomara.protocol.values import get_blob_creation_time, parse_lease_id

logger = logging.getLogger(__name__)


def discard_lost_inputs(context: Context) -> None:
    """Discard the inputs from before the last recovery that every holder has reported missing."""
    state = context.state
    if state.recovered_positions:
        _discard_inputs(context, state.recovered_positions[-1][1])


def discard_unrestored_inputs(context: Context) -> None:
    """Discard the inputs that the backup lacked, of which the restore recorded no copy."""
    _discard_inputs(context, math.inf)


def _discard_inputs(context: Context, recovery_time: float) -> None:
    state = context.state
    for job in list(state.jobs.values()):
        is_changed = _discard_rounds(context, job)
        if _is_blob_lost(state, job.optimizer_state_id, recovery_time):
            logger.warning("the recovery lost the optimizer state of %s", job.name)
            release_blob(context, job.optimizer_state_id)
            job.optimizer_state_id, is_changed = None, True
        is_composed = job.model_id != state.tasks[job.tasks[0]].versions[-1].model_id
        if is_composed and _is_blob_lost(state, job.model_id, recovery_time):
            for lease in get_job_leases(state, job):
                if lease.model_id == job.model_id:
                    revoke_lease(context, lease)
            release_blob(context, job.model_id)
            job.model_id, is_changed = None, True  # It is composed again.
        if is_changed:
            # Orders are identified by round ID, and the earlier ones name the lost blobs.
            (job.sealed_round or job.open_round).id = create_round(state).id
            refresh_demand(context, job, changed=True)
            advance_round(context, job)


def _is_blob_lost(state: ClusterState, blob_id: str | None, recovery_time: float) -> bool:
    if blob_id is None or state.blobs[blob_id].copies:
        return False
    return get_blob_creation_time(blob_id) <= recovery_time


def _is_round_lost(state: ClusterState, source: Round) -> bool:
    """A round with a receipt from after the recovery is never discarded."""
    sequences = (parse_lease_id(entry.lease)[1] for entry in source.entries)
    return any(not state.blobs[blob_id].copies for blob_id in list_sum_ids(source)) and all(
        get_history_id(sequence) != state.history_id for sequence in sequences
    )


def _discard_rounds(context: Context, job: Job) -> bool:
    """Return whether a round was discarded. Its boxes may train the latest model again."""
    state, discarded_rounds = context.state, []
    if job.sealed_round and _is_round_lost(state, job.sealed_round):
        discarded_rounds.append(job.sealed_round)
        job.sealed_round = None
    if _is_round_lost(state, job.open_round):
        discarded_rounds.append(job.open_round)
        job.open_round = create_round(state)
    kept_boxes = job.open_round.boxes | (job.sealed_round.boxes if job.sealed_round else set())
    for source in discarded_rounds:
        logger.warning("the recovery lost %d updates of %s", len(source.entries), job.name)
        job.contributors -= (source.boxes | source.refused_boxes) - kept_boxes
        for blob_id in list_sum_ids(source):
            release_blob(context, blob_id)
    return bool(discarded_rounds)
