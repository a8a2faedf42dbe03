"""Finding the rounds of `target_updates = "all"` to which every eligible box has contributed."""

from itertools import chain

from lomara.core.commands import CompleteRound
from lomara.core.rounds.sealing import is_update_expected
from lomara.core.state import ClusterState, Job, Round
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState
from lomara.scheduling.scheduler import Scheduler
from lomara.scheduling.work import is_eligible


class RoundCompletion:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        # By job name: the index of the box that its round last lacked. The next search starts
        # there, so a round reads each box about twice, however many batches it lasts.
        self._box_indexes: dict[str, int] = {}

    def find_complete_rounds(self, scheduler: Scheduler) -> list[CompleteRound]:
        commands, box_indexes = [], {}
        for job in scheduler.fleet.jobs:
            if job.job.spec.target_updates != "all" or not _can_complete(job):
                continue
            name = job.job.name
            index = _find_missing_box(scheduler, job, self._box_indexes.get(name, 0))
            if index is not None:
                box_indexes[name] = index
            elif not self._has_missing_update(job.job):
                commands.append(CompleteRound(name))
        self._box_indexes = box_indexes
        return commands

    def is_complete(self, scheduler: Scheduler, job: Job, predicted: Round) -> bool:
        """Return whether target_updates would make the open round due if it were `predicted`."""
        if job.spec.target_updates != "all":
            return predicted.box_count >= job.spec.target_count
        scheduled = scheduler.jobs.get(job.name)
        if scheduled is None or scheduled.index < 0:
            return False
        boxes = scheduler.fleet.indexed_boxes
        return not any(_is_missing(box, scheduled, predicted) for box in boxes)

    def _has_missing_update(self, job: Job) -> bool:
        """A box may have gone offline after its upload, or be retrying after a failure."""
        return any(
            name not in job.open_round.boxes
            and self._state.boxes[name].leases[lease_id].train
            and is_update_expected(self._state, job, name)
            for name, lease_id in job.leases.items()
        )


def _can_complete(job: JobState) -> bool:
    """A job has no index until the scheduler has found which boxes offer it."""
    current = job.job.open_round
    is_waiting = current.minimum_time is not None and current.due_time is None
    return is_waiting and job.index >= 0 and job.job.sealed_round is None


def _find_missing_box(scheduler: Scheduler, job: JobState, start_index: int) -> int | None:
    boxes = scheduler.fleet.indexed_boxes
    indexes = chain(range(start_index, len(boxes)), range(min(start_index, len(boxes))))
    current = job.job.open_round
    return next((index for index in indexes if _is_missing(boxes[index], job, current)), None)


def _is_missing(box: BoxState, job: JobState, current: Round) -> bool:
    """A box whose last lease of the job failed would otherwise delay every round."""
    name = box.box.name
    return (
        box.is_online
        and name not in current.boxes
        and box.group.offered[job.index] > 0
        and job.job.name not in box.failures
        and name not in job.job.contributors
        and is_eligible(box, job)
    )
