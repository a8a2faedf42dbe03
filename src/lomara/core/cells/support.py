"""The settings that do not work in a cluster of several cells yet."""

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec


def check_support(spec: TaskSpec) -> None:
    if spec.evaluation_box_count:
        raise LomaraError(
            "invalid",
            f"task {spec.name!r} has evaluation_box_count={spec.evaluation_box_count}, which does "
            "not work in a cluster of several cells yet",
        )
