"""What every state transition receives."""

from lomara.migration.frozen.core.state import ClusterState


class Context:
    def __init__(self, state: ClusterState) -> None:
        self.state = state
        # By cancelled job: the boxes whose updates were expected at its last scan. This cache
        # changes no result, so replicas need not agree on it.
        self.expected_boxes: dict[str, list[str]] = {}
