"""Random histories of evaluations, against the best version that the losses themselves give."""

import random
from collections import defaultdict

import pytest
from support.cells import Cell, Cells
from support.evaluations import create_scalars, grant_evaluation, list_pending, send_release
from support.panels import CAPACITY

from lomara.core import commands
from lomara.core.evaluations import budget
from lomara.core.evaluations.means import can_be_leased
from lomara.core.evaluations.pending import is_evaluation_awaited, list_undecided_numbers
from lomara.core.leases.lifecycle import find_lease
from lomara.core.tasks.retention import find_best_version
from lomara.gateway.privacy import pool_evaluations
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Hello
from lomara.protocol.site_api import SiteRules

# A box's first letter is its site. Site p may have min_sum_size=2, and box r1 may have no rows.
BOX_NAMES = ["p0", "p1", "q0", "q1", "r0", "r1"]
GATEWAY = "gateway/0"
STOPPING_VERSION_COUNT = 3


class OneCell(Cells):
    def __init__(self):
        self.root = Cell(0)
        self.cells = [self.root]
        self.root.join("a")


class History:
    """Every outage is shorter than the timeouts, so it may delay a result and never lose one."""

    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.cluster = Cells() if seed % 2 else OneCell()
        self.root, self.is_pooled = self.cluster.root, seed % 4 >= 2
        self.is_panel_full = generator.random() < 0.6
        self.sample_counts = {name: generator.randint(1, 1000) for name in BOX_NAMES}
        self.sample_counts["r1"] *= generator.random() < 0.6
        self.version_losses, self.box_losses, self.noise = (
            defaultdict(generator.random) for _ in range(3)
        )
        self.offline_boxes, self.failing_boxes, self.grants = set(), set(), {}
        self.held, self.means, self.final_best = {}, set(), None
        for site in "pqr":
            self.move_site(site)
        self.cluster.exchange()
        self.connect_boxes()
        self.cluster.submit(
            best_metric="loss",
            evaluation_sites=("p", "q", "r"),
            evaluation_box_count=6 if self.is_panel_full else generator.randint(1, 4),
            early_stopping_versions=generator.choice([None, STOPPING_VERSION_COUNT]),
            max_versions=generator.choice([6, 9, 14]),
            retain_versions=generator.choice([1, 3]),
            target_updates=1,
        )
        self.task = self.root.state.tasks["task"]
        for _ in range(3):
            self.cluster.advance(1)

    def get_loss(self, box, number):
        """Boxes disagree about the versions only if every one of them is in the panel."""
        noise = self.noise[box, number] * self.is_panel_full
        return self.version_losses[number] + 10 * self.box_losses[box] + 2 * noise

    def select_expected_best(self, numbers):
        counts = self.sample_counts
        return min(numbers, key=lambda x: sum(counts[y] * self.get_loss(y, x) for y in BOX_NAMES))

    def get_cell(self, box):
        return self.cluster.cells[self.root.state.get_site_cell(box[0])]

    def move_site(self, site):
        if len(self.cluster.cells) > 1 and site not in self.root.state.site_moves:
            self.root.apply(commands.AssignSite(site, self.generator.randrange(3)))

    def connect_boxes(self):
        for name in BOX_NAMES:
            cell = self.get_cell(name)
            if cell.state.get_site_cell(name[0]) != cell.number:
                continue
            if self.is_pooled and name[0] == "p" and GATEWAY not in cell.state.workers:
                info = link.WorkerInfo(GATEWAY, "gateway", "", "", "", 10**9, None, "p", 2)
                cell.apply(commands.StartSession(info, f"session{next(cell.counter)}"))
            box = cell.state.boxes.get(name)
            if name not in self.offline_boxes and not (box and box.worker):
                self.grants.pop(name, None)
                cell.report(link.BoxJoined(1, Hello(1, name, name[0], CAPACITY, [], [])))

    def report_from_gateway(self, cell, report):
        if worker := cell.state.workers.get(GATEWAY):
            sequence = worker.last_sequence + 1
            cell.apply(commands.ApplyReports(GATEWAY, worker.session, sequence, [report]))

    def advance_box(self, name):
        if name in self.grants:
            self.finish_lease(name, *self.grants.pop(name))
            return
        cell = self.get_cell(name)
        box, numbers = cell.state.boxes.get(name), list_pending(cell).get(name)
        if box and numbers and not box.leases and can_be_leased(cell.state.tasks["task"], box):
            number = self.generator.choice(numbers)
            self.grants[name] = cell, grant_evaluation(cell, name, version=number), number

    def finish_lease(self, name, cell, lease, number):
        if find_lease(cell.state, lease) is None:
            return
        if name in self.failing_boxes or not self.sample_counts[name]:
            error_type = "OSError" if name in self.failing_boxes else "evaluate.no_samples"
            send_release(cell, lease, "failed", error_type)
            self.failing_boxes.discard(name)
            return
        scalars = create_scalars(self.get_loss(name, number))
        evaluation = Evaluation(lease, self.sample_counts[name], scalars)
        if self.is_pooled and name[0] == "p":
            self.held[lease] = evaluation
            self.report_from_gateway(cell, link.EvaluationHeld(lease))
        else:
            cell.report(link.BoxSent(evaluation))
        send_release(cell, lease, "evaluated")

    def deliver_means(self):
        cell = self.get_cell("p0")
        task = cell.state.tasks["task"]
        for number, evaluation in list(task.open_evaluations.items()):
            for mean in list(task.find_version(number).reserved_means):
                if mean.timeout_time and set(mean.boxes) <= evaluation.held.keys():
                    items = [self.held[evaluation.held[name].lease] for name in mean.boxes]
                    assert number not in self.means, "a box is in two means of one version"
                    self.means.add(number)
                    pooled = pool_evaluations(items, None, ["loss"], 2)
                    self.report_from_gateway(cell, link.EvaluationsPooled("task", number, pooled))

    def inject_fault(self):
        generator = self.generator
        name, kind = generator.choice(BOX_NAMES), generator.randrange(6)
        if kind == 0:
            self.offline_boxes.add(name)
            self.grants.pop(name, None)
            self.get_cell(name).report(link.BoxLeft(name, 1, 0.0))
        elif kind == 1:
            self.failing_boxes.add(name)
        elif kind == 2:
            self.root.apply(commands.SetSiteRules(name[0], SiteRules(is_paused=True)))
        elif kind == 3:
            self.move_site(name[0])
        elif kind == 4 and self.task.status == "running":
            # A site with min_sum_size cannot repeat its mean with the new config.
            is_repeatable = not (self.is_pooled and self.is_panel_full)
            changes = {"config": {"x": generator.random()}} if is_repeatable else {"min_sites": 1}
            self.root.apply(commands.UpdateTask("task", changes, None))
        elif kind == 5 and self.task.status == "running":
            self.root.apply(commands.ChangeTask("task", "pause"))

    def end_faults(self):
        self.offline_boxes.clear()
        for site, rules in list(self.root.state.site_rules.items()):
            if rules.is_paused:
                self.root.apply(commands.SetSiteRules(site, SiteRules()))
        if self.task.status == "paused":
            self.root.apply(commands.ChangeTask("task", "resume"))

    def run_step(self, seconds):
        generator, cluster = self.generator, self.cluster
        self.connect_boxes()
        for name in generator.choices(BOX_NAMES, k=12):
            self.advance_box(name)
            self.check_finality()
        self.deliver_means()
        cluster.advance(seconds, *(x for x in cluster.cells[1:] if generator.random() < 0.2))
        self.check_finality()
        if self.root.get_job().demand == "train" and generator.random() < 0.5:
            self.root.train("a")
            cluster.aggregate()
            self.check_finality()

    def check_finality(self):
        best = find_best_version(self.task)
        is_final = self.task.has_ended and not list_undecided_numbers(self.root.state, self.task)
        if self.final_best or is_final:
            self.final_best = self.final_best or best
            assert is_final and best is self.final_best and best is not None

    def run(self):
        for step in range(150):
            if step < 30 and self.generator.random() < 0.5:
                self.inject_fault()
            if step % 6 == 5:
                self.end_faults()
            self.run_step(self.generator.choice([1, 1, 5, 20]) if step < 30 else 5)
            if self.task.has_ended and not is_evaluation_awaited(self.root.state, self.task):
                break
        self.end_faults()
        for _ in range(3):
            self.run_step(400)


class HarshHistory(History):
    """Faults outlast the timeouts or never end, and any key of the evaluation changes."""

    def inject_fault(self):
        super().inject_fault()
        if self.task.status == "running" and self.generator.random() < 0.4:
            changes = self.generator.choice(
                [
                    {"evaluation_box_count": self.generator.randint(1, 8)},
                    {"evaluation_sites": self.generator.sample("pqr", 2)},
                    {"best_mode": self.generator.choice(["min", "max"])},
                    {"config": {"x": self.generator.random()}},
                ]
            )
            self.root.apply(commands.UpdateTask("task", changes, None))

    def check_finality(self):
        if self.final_best or find_best_version(self.task):
            super().check_finality()

    def run(self):
        broken_boxes = set(self.generator.sample(BOX_NAMES, self.generator.randint(0, 3)))
        for step in range(200):
            if step < 40:
                self.inject_fault()
            if step % 8 == 7:
                offline_boxes = self.offline_boxes & broken_boxes
                self.end_faults()
                self.offline_boxes = offline_boxes
            self.failing_boxes |= broken_boxes
            self.run_step(self.generator.choice([1, 5, 200]) if step < 100 else 3000)
            if self.task.has_ended and not is_evaluation_awaited(self.root.state, self.task):
                break
        self.end_faults()
        self.failing_boxes.clear()


@pytest.fixture
def seed(request, monkeypatch):
    if request.param % 3 == 0:  # As under overload, every review waits for an AdvanceTime.
        monkeypatch.setattr(budget, "can_review_at_once", lambda state: False)
    return request.param


@pytest.mark.parametrize("seed", range(20), indirect=True)
def test_best_version_becomes_final_and_stays_so_after_any_fault(seed):
    history = HarshHistory(seed)
    history.run()
    state, task = history.root.state, history.task
    assert task.status == "finished" and not is_evaluation_awaited(state, task)

    best = find_best_version(task)
    for _ in range(5):
        history.run_step(10)
    assert find_best_version(task) is best and list_undecided_numbers(state, task) == []


@pytest.mark.parametrize("seed", range(40), indirect=True)
def test_best_version_equals_the_reference(seed):
    history = History(seed)
    history.run()

    task = history.task
    skipped_numbers = task.evaluation_record.skipped_numbers
    numbers = [x.number for x in task.versions if x.number not in skipped_numbers]
    assert task.status == "finished" and not is_evaluation_awaited(history.root.state, task)
    assert len(task.versions) > 10 or not skipped_numbers
    assert history.final_best.number == history.select_expected_best(numbers)
    if task.stop_version is not None:
        assert any(
            history.select_expected_best(numbers[: index + 1]) + STOPPING_VERSION_COUNT <= number
            for index, number in enumerate(numbers)
        )
