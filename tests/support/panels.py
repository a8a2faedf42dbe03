"""Boxes at several sites that run every evaluation lease, on the state machine alone."""

from msgspec.structs import replace
from support.evaluations import (
    create_scalars,
    grant_evaluation,
    list_pending,
    send_evaluation,
    send_release,
)
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.tasks.retention import find_best_version, list_versions
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.site_api import SiteRules

CAPACITY = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",))


def get_box_offset(box):
    """Boxes differ by far more than versions do, and later names have the greater loss."""
    return 100 * (ord(box[0]) - ord("a")) + 10 * int(box[1:])


class PanelScenario(Scenario):
    """The first letter of a box's name is its site, as in `a0`."""

    def __init__(self, box_names, losses=range(50, 0, -1), **keys):
        super().__init__()
        self.disconnect("a", "b", "c")
        self.apply(commands.RemoveBoxes(list("abc")))
        self.connect(*box_names.split())
        self.losses = list(losses)  # By version, without the box's offset.
        self.overrides = {}  # The loss by (box, version).
        self.failing_boxes, self.busy_boxes = set(), set()
        self.evaluations = []  # (box, version)
        self.submit(**{"best_metric": "loss", "retain_versions": 1, "target_updates": 1} | keys)

    @property
    def task(self):
        return self.state.tasks["task"]

    def connect(self, *box_names, **capacity):
        for name in box_names:
            hello = Hello(1, name, name[0], replace(CAPACITY, **capacity), [], [])
            self.report(link.BoxJoined(1, hello))

    def disconnect(self, *box_names):
        for name in box_names:
            self.report(link.BoxLeft(name, 1, 0.0))

    def set_rules(self, site, **rules):
        self.apply(commands.SetSiteRules(site, SiteRules(**rules)))

    def update_task(self, **changes):
        self.apply(commands.UpdateTask("task", changes, None))

    def get_panel(self, seconds=61):
        self.advance(seconds)
        return sorted(self.task.panel.members)

    def get_best(self):
        best = find_best_version(self.task)
        return best and best.number

    def list_retained(self):
        return [version.number for version in list_versions(self.task) if version.model_id]

    def evaluate_version(self, box, version):
        lease = grant_evaluation(self, box, version=version)
        if box in self.failing_boxes:
            send_release(self, lease, "failed", "ValueError")
            return
        loss = self.overrides.get((box, version), self.losses[version]) + get_box_offset(box)
        send_evaluation(self, lease, loss)
        send_release(self, lease, "evaluated")
        self.evaluations.append((box, version))

    def run_evaluations(self, step_seconds=61):
        for _ in range(20):
            self.advance(step_seconds)
            pending = {x: y for x, y in list_pending(self).items() if x not in self.busy_boxes}
            if not pending:
                return
            for box, versions in pending.items():
                self.evaluate_version(box, versions[0])

    def publish_round(self, losses):
        """Publish one update of each box of `losses`, with that training loss."""
        updates = []
        for box, loss in losses.items():
            lease = self.grant(box)
            send_release(self, lease, "uploaded")
            updates.append(link.Update(lease, 10, 10, 1.0, create_scalars(loss)))
        self.report(link.SumStored(self.create_blob(), updates))
        self.publish()

    def publish_versions(self, count):
        """Each version is evaluated before the next one is published."""
        self.run_evaluations()
        for _ in range(count):
            boxes = (x.name for x in self.state.boxes.values() if x.worker and x.capacity.datasets)
            self.publish_round({next(boxes): 1.0})
            self.run_evaluations()
