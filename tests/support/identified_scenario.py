"""A Scenario whose tasks have IDs."""

from support.scenario import FAMILY, Scenario

from lomara.core import commands


class IdentifiedScenario(Scenario):
    """Every submission has a task ID, as the API gives it."""

    def apply(self, command):
        if isinstance(command, commands.SubmitTask):
            command.task_id = f"{next(self.counter)}-id"
        return super().apply(command)

    def delete_task(self, name):
        for action in ("cancel", "delete"):
            self.apply(commands.ChangeTask(name, action))

    def grant_merged_lease(self, names):
        for name in names:
            self.submit(name, config={"owner": name}, scalars=(name,), **FAMILY)
        self.compose(names[0])
        return self.grant("a", names[0])
