"""A leader and a follower, without sockets, on a few boxes that never answer."""

from lomara.core.commands import GrantLease, SubmitTask
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.formats import decode_batch, encode_batch
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.values import Blob, create_blob_id

WORKER_INFO = link.WorkerInfo("node0/0", "node0", "", "", "", 10**12)
BOX_COUNT = 4


class Replicas:
    def __init__(self):
        self.leader = Controller(ClusterState(copy_count=1))
        self.follower = Controller(ClusterState(copy_count=1))
        self._session = self.leader.connect(link.LinkHello(WORKER_INFO, None, 0.0))
        capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))
        hellos = [Hello(1, f"box{index}", "site", capacity, [], []) for index in range(BOX_COUNT)]
        frame = link.ReportFrame(1, [link.BoxJoined(1, hello) for hello in hellos])
        self.leader.receive(WORKER_INFO.name, self._session, frame)

    def submit_task(self, name, **keys):
        defaults = {"tenant": name, "dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name=name, **defaults | {"train_seconds": 100, "round_seconds": 200} | keys)
        model = Blob(create_blob_id(self.leader.state.time, name), name, 1000, ["node0"])
        self.leader.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))

    def run_for(self, seconds):
        """Return the number of grants."""
        grant_count = 0
        for _ in range(round(seconds * 4)):
            self.leader.advance(self.leader.state.time + 0.25)
            self.leader.receive(WORKER_INFO.name, self._session, link.ReportFrame(1, []))
            self.leader.plan()
            commands = decode_batch(encode_batch(self.leader.take_output()[0]))
            self.follower.replay(commands)
            grant_count += sum(isinstance(command, GrantLease) for command in commands)
        return grant_count
