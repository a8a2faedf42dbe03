"""Random sequences of administrative commands, reports, worker failures and leader changes."""

import itertools
import random

from msgspec.structs import replace

from lomara.core import commands
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.leases.lifecycle import get_job_leases
from lomara.core.state import AuditEntry, ClusterState, EnrolmentToken, Refusal
from lomara.core.tasks.archives import select_archive_records
from lomara.core.tasks.forks import create_fork_spec
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release, Resolve
from lomara.protocol.site_api import Approval
from lomara.protocol.tasks import ModelInfo, PrivacyBudget, QuantizedSize, TaskSpec
from lomara.protocol.validation import convert_table
from lomara.protocol.values import Blob, create_blob_id

NODES = ("node0", "node1", "node2")
BOXES = tuple(f"box{index}" for index in range(5))
TASKS = ("a", "b", "c", "d")
TENANTS = ("north", "south")
BUNDLES = ("1" * 64, "2" * 64)
PRIVACY = {"clip_norm": 1.0, "max_epsilon": 8.0, "noise_multiplier": 1.0}
CELL_COMMAND_TYPES = {
    *(commands.AddCell, commands.AssignSite, commands.ApplyMessages),
    *(commands.SetMedians, commands.SetQuotas, commands.SetRemoteCounts, commands.RevokeTraining),
}
OUTCOMES = ("uploaded", "evaluated", "revoked", "expired", "failed", "refused")
CONFIGS = [{"rate": 1}, {"rate": 1.0}, {"rate": True}, {"rate": 2, "layers": [1, [2]]}]
# Any combination of these is a valid spec.
SUBMITTED_VALUES = {
    "tenant": TENANTS,
    "train_seconds": [0.0, 2.0, 10.0],
    "round_seconds": [5.0, 20.0, 60.0],
    "min_updates": [1, 1, 2, 3],
    "weight": [1.0, 2.0],
    "compute_units": [0.5, 1.0, 3.0, 4.0],
    "uplink_mbps": [None, None, 5.0, 15.0],
    "max_staleness": [0, 2, 100],
    "max_leases": [None, None, 2],
    "target_updates": [None, 1, 3, "all"],
    "abort_seconds": [None, None, 30.0],
    "retain_versions": [1, 2, 10],
    "best_metric": [None, "loss", "accuracy"],
    "best_mode": [None, "min", "max"],
    "min_work_fraction": [1.0, 0.3],
    "evaluation_box_count": [0, 0, 1, 2],
    "max_update_norm": [None, 100.0],
    "max_norm_ratio": [10.0, 1000.0],
    "tensor_order": [None, None, None, ["weight"]],
    "max_sample_count": [None, 50],
    "scalars": [[], ["recall"]],
    "config": CONFIGS,
    "merge_family": [None, "family", "family", "family"],
    "merge_size": [1, 1, 2, 3],
    "head_tensors": [["head"], ["output.*"]],
    "variance_tensors": [["head"], ["output.*"]],
    "merge_tenants": [list(TENANTS)],
}
PATCHED_VALUES = SUBMITTED_VALUES | {
    "name": TASKS,
    "dataset": ["data", "other"],
    "trainer": ["trainer", "other", None],
    "bundle": [*BUNDLES, None],
    "max_versions": [None, 0, 1, 2, 4, 30],
    "optimizer": [{"name": "fedadam"}, {"momentum": 0.5}, {"buffer_tensors": ["x"]}, None],
    "encoding": ["native", "int8", "quantized"],
    "bits_per_parameter": [None, 0.25, 8.0],
    "frozen_tensors": [[], ["base.*"]],
    "privacy": [PRIVACY, None],
    "config": [*CONFIGS, {"rate": None}, None, {"seed": 2**127}],
    "best_metric": [None, "loss", "recall"],
    "early_stopping_versions": [None, 1],
    "min_sites": [1, 2],
    "local_tensors": [[], ["head"]],
    "state_from": [None, *TASKS],
    "sites": [None, ["site", "site1"], ["!site0"]],
    "evaluation_sites": [None, ["site", "site2"]],
    "arrays": [{}, {"counts": [2]}],
    "max_work_fraction": [1.0, 2.0],
    "memory_mb": [0, 1000],
    "gpus": [0, 1],
}


class CommandSequence:
    """Each step is a method. A subclass implements `request` and `restart_leader`."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.counter = itertools.count(1)
        self.leader = Controller(ClusterState(copy_count=1))
        self.sessions = {}  # Of the live workers, by name.
        choose = self.random.choice
        self.shared_keys = {  # Tasks merge only if they agree on these.
            "dataset": "data",
            "max_versions": choose([None, None, 1, 3]),
            "encoding": choose(["native", "int8", "quantized"]),
            **choose([{"trainer": "trainer"}, {"bundle": BUNDLES[0]}]),
        }

    @property
    def state(self):
        return self.leader.state

    def start_cluster(self):
        for node in NODES:
            self.connect_worker(node)
        for tenant in TENANTS:
            self.request(commands.AddBundle(tenant, BUNDLES[0], self.create_blob(), 1, "entry"))
        self.set_site_rules(approvals=dict.fromkeys(BUNDLES[:1], Approval("admin", 1.0)))
        for _ in BOXES:
            self.join_box()

    def choose_steps(self, step_count):
        """Each seed has its own mix, so that some seeds reach states that need many like steps."""
        weights = {
            self.join_box: 3,
            self.leave_box: 1,
            self.send_message: 3,
            self.release_revoked_leases: 2,
            self.upload_updates: 6,
            self.finish_aggregations: 6,
            self.commit_held_sums: 2,
            self.advance_time: 8,
            self.fail_worker: 1,
            self.connect_worker: 2,
            self.restart_leader: 1,
            self.submit_task: 6,
            self.update_task: 6,
            self.change_status: 2,
            self.delete_task: 2,
            self.set_weight: 2,
            self.change_work: 1,
            self.split_job: 1,
            self.pin_version: 1,
            self.fork_task: 2,
            self.archive_versions: 2,
            self.lose_blobs: 2,
            self.change_bundles: 1,
            self.change_site_rules: 1,
            self.administer_cluster: 1,
        }
        scaled = [weight * self.random.choice([0.2, 1, 1, 3]) for weight in weights.values()]
        return [self.start_cluster, *self.random.choices(list(weights), scaled, k=step_count)]

    def draw_bool(self, probability):
        return self.random.random() < probability

    def create_blob(self):
        suffix = f"{next(self.counter):032x}"
        return Blob(create_blob_id(self.state.time, suffix), suffix, 10**6, list(NODES))

    def report(self, *reports, worker=None):
        live_workers = [name for name in self.sessions if name in self.state.workers]
        if worker is None and live_workers:
            worker = self.random.choice(live_workers)
        if worker in live_workers:
            sequence = self.state.workers[worker].last_sequence + bool(reports)
            frame = link.ReportFrame(sequence, list(reports))
            self.leader.receive(worker, self.sessions[worker], frame)

    def list_leases(self):
        return [lease for box in self.state.boxes.values() for lease in box.leases.values()]

    def sample_leases(self, max_count):
        leases = self.list_leases()
        return self.random.sample(leases, min(len(leases), self.random.randint(1, max_count)))

    def connect_worker(self, node=None):
        node = node or self.random.choice(NODES)
        info = link.WorkerInfo(f"{node}/0", node, "", "", "", 10**12)
        hello = link.LinkHello(info, self.sessions.get(info.name), 0.0)
        self.sessions[info.name] = self.leader.connect(hello)

    def fail_worker(self):
        """Its boxes join the other workers, with their leases."""
        if len(self.sessions) > 1:
            del self.sessions[name := self.random.choice(list(self.sessions))]
            self.request(commands.EndSession(name))
            for box in list(self.state.boxes.values()):
                if box.worker is None and self.draw_bool(0.8):
                    self.join_box(box.name)

    def join_box(self, name=None):
        name, choose = name or self.random.choice(BOXES), self.random.choice
        capacity = Capacity(
            *(choose([1, 2, 3]), choose([2.0, 4.0, 4.0]), 20.0, 50.0),
            *(("data",), ("trainer", "other"), choose([None, None, None, ("north",)])),
            max_suspended_leases=choose([0, 2]),
            bundles=None,
            features=("config_lists", "clipping", "quantized", "elastic"),
        )
        box = self.state.boxes.get(name)
        if box and self.draw_bool(0.9):
            capacity = box.declared_capacity or box.capacity
        running = [lease_id for lease_id in box.leases if self.draw_bool(0.9)] if box else []
        hello = Hello(1, name, "site", capacity, running, [])
        self.report(link.BoxJoined(next(self.counter), hello))

    def leave_box(self):
        box = self.state.boxes.get(self.random.choice(BOXES))
        if box and box.worker:
            self.report(link.BoxLeft(box.name, box.connection, 1.0), worker=box.worker)

    def create_scalars(self, lease):
        return {task: {"loss": self.random.random()} for task in lease.tasks}

    def send_message(self):
        for lease in self.sample_leases(1):
            reports = [
                link.BoxSent(Release(lease.id, self.random.choice(OUTCOMES))),
                link.BoxSent(Release(lease.id, "uploaded")),
                link.BoxSent(Evaluation(lease.id, 5, self.create_scalars(lease))),
                link.BoxSent(Resolve(lease.id)),
                link.UpdateRejected(lease.id, "invalid", "the update is not finite"),
                link.ReserveMembers(self.create_blob().digest, [lease.id], False),
            ]
            self.report(self.random.choice(reports))

    def change_work(self):
        for lease in self.sample_leases(2):
            self.request(commands.ChangeWork(lease.id, self.random.choice([0.3, 1.0, 2.0])))

    def release_revoked_leases(self):
        for lease in self.list_leases():
            if lease.holding and not lease.running and self.state.boxes[lease.box].worker:
                self.report(link.BoxSent(Release(lease.id, "revoked")))

    def upload_updates(self):
        for lease in self.sample_leases(4):
            reports, scalars = [], self.create_scalars(lease)
            if not lease.train:
                reports.append(link.BoxSent(Evaluation(lease.id, 5, scalars)))
            if self.draw_bool(0.9):
                outcome = "uploaded" if lease.train else "evaluated"
                reports.append(link.BoxSent(Release(lease.id, outcome, None, 0.2, 2.0, 0.5)))
            if lease.train:
                affinity = [[self.random.uniform(-1, 1) for _ in lease.tasks] for _ in lease.tasks]
                norm = 1e6 if self.draw_bool(0.05) else 1.0
                update = link.Update(lease.id, 10, 10.0, norm, scalars, affinity)
                if len(lease.tasks) > 1 and self.draw_bool(0.25):
                    update.members = {self.random.choice(lease.tasks): link.MemberWeight(0, 0.0)}
                origin = link.SumOrigin(lease.model_id, lease.task_ids)
                reports.append(link.SumStored(self.create_blob(), [update], origin))
            self.report(*reports)

    def create_result(self, job, round_id):
        members = [self.create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
        model, *others = (self.create_blob() for _ in range(3))
        return link.RoundAggregated(job.name, round_id, model, 1.0, members, *others)

    def commit_held_sums(self):
        """Offer each job's open updates with a result, whatever the state of its round."""
        for job in list(self.state.jobs.values()):
            sums = []
            for lease in get_job_leases(self.state, job):
                if lease.train and lease.decision == "open" and self.draw_bool(0.95):
                    update = link.Update(lease.id, 10, 10.0, 1.0, self.create_scalars(lease))
                    if len(lease.tasks) > 1 and self.draw_bool(0.1):
                        update.members = {lease.tasks[0]: link.MemberWeight(0, 0.0)}
                    blob = self.create_blob()
                    report = link.SumStored(Blob(blob.id, blob.digest, blob.size, []), [update])
                    sums.append(commands.HeldSum(lease.upload_worker, report))
            self.request(commands.CommitRound(sums, self.create_result(job, job.open_round.id)))

    def finish_aggregations(self):
        for job in list(self.state.jobs.values()):
            current = job.open_round
            if job.model_id is None:
                self.report(link.JobComposed(job.name, current.id, self.create_blob()))
            elif job.sealed_round:
                result = self.create_result(job, job.sealed_round.id)
                if self.draw_bool(0.2):
                    self.request(commands.PublishRound(result))
                else:
                    self.report(result)
            elif len(current.sums) > 1:
                end_index = current.sums[-1].end_index
                self.report(link.SumsCompacted(current.id, end_index, self.create_blob()))

    def advance_time(self):
        self.leader.advance(self.state.time + self.random.choice([0.1, 0.3, 1, 1, 2, 5, 15, 150]))
        for worker in self.sessions:
            self.report(worker=worker)

    def submit_task(self):
        name = self.random.choice(TASKS)
        table = {key: self.random.choice(values) for key, values in SUBMITTED_VALUES.items()}
        table |= self.shared_keys | {"name": name}
        info = ModelInfo(10**6, 25, 1.0, 80, "trunk")
        info.quantized_size = QuantizedSize(250_000, 300)
        info.trunk_quantized_size = QuantizedSize(20, 30)
        if self.draw_bool(0.05):
            table |= {"max_versions": 0, "evaluation_box_count": 2, "merge_family": None}
        elif self.draw_bool(0.05):
            table |= {"privacy": PRIVACY, "evaluation_box_count": 0, "scalars": []}
            keys = ("best_metric", "merge_family", "max_update_norm", "max_sample_count")
            table |= dict.fromkeys(keys)
            info.privacy = PrivacyBudget(1.0, [(4, 8.0)], 4)
        spec, model = convert_table(table, TaskSpec, name), self.create_blob()
        if (task := self.state.tasks.get(name)) and self.draw_bool(0.5):
            spec, model = task.spec, replace(model, digest=task.versions[0].digest)
        self.request(commands.SubmitTask(spec, info, model, f"{next(self.counter)}-id"))

    def choose_version(self, name, offset_range):
        task = self.state.tasks.get(name)
        return max(
            0, (task.versions[-1].number if task else 0) + self.random.randint(*offset_range)
        )

    def update_task(self):
        name = self.random.choice(TASKS)
        keys = self.random.sample(list(PATCHED_VALUES), self.random.randint(1, 2))
        keys += self.random.choice([[], [], ["compute_units"], ["config"]])
        patch = {key: self.random.choice(PATCHED_VALUES[key]) for key in keys}
        if name in self.state.tasks and self.draw_bool(0.4):  # As in a whole task file.
            patch["weight"] = self.state.tasks[name].spec.weight
        from_version = self.random.choice([None, self.choose_version(name, (0, 3)) or 1])
        self.request(commands.UpdateTask(name, patch, from_version))

    def change_status(self):
        action = self.random.choice(["pause", "resume", "resume", "resume", "cancel", "delete"])
        self.request(commands.ChangeTask(self.random.choice(TASKS), action))

    def delete_task(self):
        name = self.random.choice(TASKS)
        for action in ("cancel", "delete"):
            self.request(commands.ChangeTask(name, action))

    def set_weight(self):
        kind, names = self.random.choice([("task", TASKS), ("task", TASKS), ("tenant", TENANTS)])
        weight = self.random.choice([1.0, 2.0, 3.0])
        self.request(commands.SetWeight(kind, self.random.choice(names), weight))

    def split_job(self):
        names = self.random.choice([TASKS, *(job.tasks for job in self.state.jobs.values())])
        names, index = self.random.sample(names, len(names)), self.random.randrange(len(names))
        self.request(commands.SplitJob(list(filter(None, (names[:index], names[index:])))))

    def fork_task(self):
        parent, name = self.random.choice(TASKS), self.random.choice(TASKS)
        if task := self.state.tasks.get(parent):
            changes = {"best_metric": "loss", "early_stopping_versions": 1}
            spec = create_fork_spec(
                task, name, {"max_versions": 1} if task.spec.privacy else changes
            )
            number, task_id = self.choose_version(parent, (-3, 1)), f"{next(self.counter)}-id"
            self.request(commands.ForkTask(parent, number, spec, task_id, self.draw_bool(0.3)))

    def pin_version(self):
        name = self.random.choice(TASKS)
        number = self.choose_version(name, (-3, 1))
        self.request(commands.PinVersion(name, number, self.draw_bool(0.6)))

    def archive_versions(self):
        """Another step may come between the selection of the records and the command."""
        for name, task in list(self.state.tasks.items()):
            if numbers := [record.number for record in select_archive_records(task)]:
                if self.draw_bool(0.2):
                    self.random.choice([self.delete_task, self.finish_aggregations])()
                self.request(commands.ArchiveVersions(name, task.id, numbers, self.create_blob()))

    def lose_blobs(self):
        """The leader's next scan finds them readable again."""
        probability = self.random.choice([0.1, 0.4])
        blob_ids = [blob_id for blob_id in self.state.blobs if self.draw_bool(probability)]
        self.request(commands.SetUnreadableBlobs(blob_ids, []))
        for name in TASKS:
            if self.draw_bool(0.5):
                self.request(commands.RecoverTask(name))

    def change_bundles(self):
        tenant, digest = self.random.choice(TENANTS), self.random.choice(BUNDLES)
        if self.draw_bool(0.5):
            self.request(commands.DeleteBundle(tenant, digest))
        if self.draw_bool(0.8):
            self.request(commands.AddBundle(tenant, digest, self.create_blob(), 1, "entry"))

    def set_site_rules(self, **fields):
        rules = replace(get_site_rules(self.state, "site"), **fields)
        self.request(commands.SetSiteRules("site", rules))

    def change_site_rules(self):
        key = f"{self.random.choice(TENANTS)}/{self.random.choice(TASKS)}"
        digests = [digest for digest in self.state.bundles if self.draw_bool(0.9)]
        self.set_site_rules(
            is_paused=self.draw_bool(0.1),
            withdrawals=(key,) if self.draw_bool(0.3) else (),
            approvals=dict.fromkeys(digests, Approval("admin", 1.0)),
        )

    def administer_cluster(self):
        choose, number = self.random.choice, next(self.counter)
        choices = [
            commands.SetDraining(choose(NODES), self.draw_bool(0.3)),
            commands.SetRevoked("box", choose(BOXES), self.draw_bool(0.3)),
            commands.SetCopyCount(choose([1, 2])),
            commands.SetClusterVersion(4),
            commands.SetStorageQuota(choose(TENANTS), choose([None, 10**4])),
            commands.SetZones({node: choose(["east", "west"]) for node in NODES}),
            commands.SetWallTime(1.8e9 + number * 1e4),
            commands.AddEnrolmentToken(str(number), EnrolmentToken("site", number + 50.0), 1.0),
            commands.EnrolBox(choose(BOXES), choose(["site", "other"]), self.draw_bool(0.3)),
            commands.RemoveBoxes(list(BOXES)),
            commands.RecordAudit(AuditEntry("2027-01-01T00:00:00", "operator", "action", "target")),
            commands.RecordRefusal(
                str(number), Refusal(self.state.time, "conflict", "refused", caller="")
            ),
            commands.RestoreBackup(10**6 + number),
        ]
        self.request(command := choose(choices))
        if isinstance(command, commands.RestoreBackup):
            self.restart_leader()
