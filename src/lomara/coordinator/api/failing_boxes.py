"""The running tasks whose last lease on a box failed."""

from collections import defaultdict
from collections.abc import Iterator

from lomara.leadership.controller import Controller


class FailingBoxes:
    def __init__(self, controller: Controller) -> None:
        scheduler = controller.scheduler_guard.scheduler
        self._boxes = scheduler.fleet.boxes if scheduler else {}
        self._tasks_by_job: defaultdict[str, list[str]] = defaultdict(list)
        self._evaluations_by_box: defaultdict[str, list[str]] = defaultdict(list)
        for name, task in controller.state.tasks.items():
            if task.status == "running":
                self._tasks_by_job[task.job].append(name)
                for box_name, retry in task.evaluation_retries.items():
                    if retry.failure_count:
                        self._evaluations_by_box[box_name].append(name)

    def _iterate_tasks(self, box_name: str) -> Iterator[str]:
        yield from self._evaluations_by_box.get(box_name, ())
        for job_name in box.failures if (box := self._boxes.get(box_name)) else ():
            yield from self._tasks_by_job.get(job_name, ())

    def list_tasks(self, box_name: str) -> list[str]:
        return sorted(set(self._iterate_tasks(box_name)))

    def is_failing(self, box_name: str) -> bool:
        return any(self._iterate_tasks(box_name))
