"""What every state transition receives: the state, its observer and the pending orders."""

from collections import defaultdict

from lomara.core.observer import StateObserver
from lomara.core.state import Box, ClusterState
from lomara.protocol.link import Order


class Context:
    def __init__(self, state: ClusterState, observer: StateObserver) -> None:
        self.state = state
        self.observer = observer
        self.orders: defaultdict[str, list[Order]] = defaultdict(list)  # By worker name.
        self.deleted_blob_ids: list[str] = []
        self.resliced_boxes: dict[str, None] = {}  # Those that must be sent their slices.
        # By cancelled job: the boxes whose updates were expected at its last scan. This cache
        # changes no result, so replicas need not agree on it.
        self.expected_boxes: dict[str, list[str]] = {}

    def send_to_box(self, box: Box, order: Order) -> None:
        """Drop the order if the box is offline: its next Hello reconciles it."""
        if box.worker is not None:
            self.orders[box.worker].append(order)
