"""The running tasks whose last lease on a box failed."""

from collections import defaultdict
from collections.abc import Iterator, Set

from lomara.leadership.controller import Controller


class FailingBoxes:
    """Exhaust collect_tasks before the first query."""

    def __init__(self, controller: Controller) -> None:
        scheduler = controller.scheduler_guard.scheduler
        self._state = controller.state
        self._boxes = scheduler.fleet.boxes if scheduler else {}
        self._tasks_by_job: defaultdict[str, list[str]] = defaultdict(list)
        self._evaluations_by_box: defaultdict[str, list[str]] = defaultdict(list)

    def collect_tasks(self, box_names: Set[str]) -> Iterator[None]:
        """Take one step for each running task. Later queries must be for one of `box_names`."""
        for task in [task for task in self._state.tasks.values() if task.status == "running"]:
            self._tasks_by_job[task.job].append(task.spec.name)
            for box_name in task.evaluation_retries.keys() & box_names:
                if task.evaluation_retries[box_name].failure_count:
                    self._evaluations_by_box[box_name].append(task.spec.name)
            yield

    def _iterate_tasks(self, box_name: str) -> Iterator[str]:
        yield from self._evaluations_by_box.get(box_name, ())
        for job_name in box.failures if (box := self._boxes.get(box_name)) else ():
            yield from self._tasks_by_job.get(job_name, ())

    def list_tasks(self, box_name: str) -> list[str]:
        return sorted(set(self._iterate_tasks(box_name)))

    def is_failing(self, box_name: str) -> bool:
        return any(self._iterate_tasks(box_name))
