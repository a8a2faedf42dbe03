"""What every state transition receives: the state, its observer and the pending orders."""

from collections import defaultdict

from lomara.core.boxes.table import BoxTable
from lomara.core.observer import StateObserver
from lomara.core.state import Box, ClusterState, Job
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
        self.box_table = BoxTable(state)
        # With several cells, what the present command has to tell them.
        self.changed_jobs: dict[str, None] = {}  # By name.
        self.deleted_tasks: list[str] = []
        self.released_remote_ids: list[str] = []  # Of blobs.

    def mark_job(self, job: Job) -> None:
        """The job's definition has changed, or its part of a round may be ready."""
        self.state.end_dormancy(job.name)
        if self.state.peers:
            self.changed_jobs[job.name] = None
            if self.state.is_root:
                job.revision = 0  # Until the command ends, no cell's count is of its definition.

    def notify_job_changed(self, job: Job) -> None:
        self.mark_job(job)
        self.observer.on_job_changed(job)

    def send_to_box(self, box: Box, order: Order) -> None:
        """Drop the order if the box is offline: its next Hello reconciles it."""
        if box.worker is not None:
            self.orders[box.worker].append(order)
