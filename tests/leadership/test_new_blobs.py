"""A late or repeated report counts only the copies that its nodes' disks still have."""

import typing

import msgspec
import pytest
from support.leader import MODEL_ID, Leader

from lomara.core import commands
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.leadership.new_blobs import generate_new_blobs
from lomara.protocol import link
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Blob, create_blob_id


class DelayingLeader(Leader):
    """Worker c has stored a sum on a and b. Its report is delayed."""

    def __init__(self):
        super().__init__()
        self.join_box("box")
        (grant,) = self.collect_orders(link.GrantLeases, 2)
        self.lease_id = grant.leases[0].lease
        self.blob_id = self.create_blob("sum").id
        self.collect_orders(link.SumVerdict, 2)

    def create_blob(self, suffix):
        return Blob(create_blob_id(self.controller.state.time, suffix), "digest", 1000, ["a", "b"])

    def restart_node(self, node):
        info = self.controller.state.workers[f"{node}/0"].info
        self.sessions[node] = self.controller.connect(link.LinkHello(info, None, 0.0))

    def report_files(self, node, *blob_ids):
        self.report(node, link.Inventory(self.controller.state.time, list(blob_ids)))

    def is_acknowledged(self, blob_id=None):
        blob = Blob(blob_id or self.blob_id, "digest", 1000, ["a", "b"])
        self.report("c", link.SumStored(blob, [link.Update(self.lease_id, 1, 1.0, 1.0, {})]))
        (verdict,) = self.collect_orders(link.SumVerdict, 0.25)
        assert not verdict.rejected
        return verdict.acknowledged == [self.lease_id]


def remove_node(leader):
    del leader.sessions["a"]
    leader.controller.apply(commands.EndSession("a/0"))


def remove_node_after_its_inventory(leader):
    leader.report_files("a", MODEL_ID, leader.blob_id)
    remove_node(leader)


def restart_node_after_its_inventory(leader):
    leader.report_files("a", MODEL_ID, leader.blob_id)
    leader.collect_orders(link.SumVerdict, 0.25)
    leader.restart_node("a")


def replace_disk(leader):
    leader.restart_node("a")
    leader.report_files("a")


def delete_only_the_sum(leader):
    leader.report_files("a", MODEL_ID, leader.blob_id)
    leader.report_files("a", MODEL_ID)


def replace_disk_before_a_snapshot(leader):
    replace_disk(leader)
    leader.fail_over()
    for node in "abc":
        leader.connect(node)


CHANGES = {
    "removal": remove_node,
    "removal after inventory": remove_node_after_its_inventory,
    "restart after inventory": restart_node_after_its_inventory,
    "new disk": replace_disk,
    "new disk before a snapshot": replace_disk_before_a_snapshot,
    "wipe of a running node": lambda leader: leader.report_files("a"),
    "deleted file": delete_only_the_sum,
    "corrupt file": lambda leader: leader.report("a", link.CopyLost(leader.blob_id)),
    "drain": lambda leader: leader.controller.apply(commands.SetDraining("a", True)),
    "relabel": lambda leader: leader.controller.apply(
        commands.SetZones({"a": "x", "b": "x", "c": "y"})
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_sum_gets_no_receipt_after_a_change_of_its_holder_until_it_is_stored_again(change):
    leader = DelayingLeader()
    CHANGES[change](leader)
    assert not leader.is_acknowledged()
    assert not leader.is_acknowledged()

    leader.connect("a")
    leader.collect_orders(link.SumVerdict, 1)
    assert leader.is_acknowledged(leader.create_blob("second").id)


def test_restarted_node_counts_once_it_has_listed_the_file():
    leader = DelayingLeader()
    leader.restart_node("a")
    leader.report_files("a", MODEL_ID, leader.blob_id)
    assert leader.is_acknowledged()


def test_repeated_report_of_a_committed_sum_keeps_its_receipt():
    leader = DelayingLeader()
    assert leader.is_acknowledged()
    replace_disk(leader)
    assert leader.is_acknowledged()
    assert list(leader.controller.state.blobs[leader.blob_id].copies) == ["b"]


@pytest.mark.parametrize("has_new_disk", [False, True])
def test_successor_refuses_the_sum_only_if_the_log_shows_a_change(has_new_disk, monkeypatch):
    follower, take_output = Controller(ClusterState(copy_count=2)), Controller.take_output

    def replicate_output(controller):
        batch, orders = take_output(controller)
        if controller is not follower:
            follower.replay(msgspec.convert(msgspec.to_builtins(batch), list[commands.Command]))
        return batch, orders

    monkeypatch.setattr(Controller, "take_output", replicate_output)
    leader = DelayingLeader()
    if has_new_disk:
        replace_disk(leader)
    leader.controller.take_output()
    leader.controller = follower
    follower.start_epoch(1, "successor")
    for node in "abc":
        leader.connect(node)
    assert leader.is_acknowledged() != has_new_disk


def test_initial_model_on_a_replaced_disk_is_refused():
    leader = DelayingLeader()
    task, model = leader.controller.state.tasks["task"], leader.create_blob("model")
    leader.collect_orders(link.SumVerdict, 2)
    replace_disk(leader)
    spec = msgspec.structs.replace(task.spec, name="second")
    with pytest.raises(LomaraError, match="not stored on 2 nodes"):
        leader.controller.apply(commands.SubmitTask(spec, task.info, model))


def create_example(info, blobs):
    """Return a value of the type that has a blob wherever it can, and add those to `blobs`."""
    if isinstance(info, msgspec.inspect.StructType):
        if info.cls is Blob:
            blobs.append(Blob(f"0-{len(blobs)}", "digest", 1, []))
            return blobs[-1]
        blob_count = len(blobs)
        values = [create_example(field.type, blobs) for field in info.fields]
        return info.cls(*values) if len(blobs) > blob_count else None
    if isinstance(info, msgspec.inspect.UnionType):
        return create_example(info.types[0], blobs)
    if isinstance(info, msgspec.inspect.CollectionType):
        if isinstance(item := info.item_type, msgspec.inspect.UnionType):
            # The leader logs no SumHeld or RoundPrepared.
            unlogged_types = (link.SumHeld, link.RoundPrepared)
            types = [x for x in item.types if getattr(x, "cls", None) not in unlogged_types]
            return [create_example(x, blobs) for x in types]
        return [create_example(item, blobs)]
    return None


def test_every_blob_of_every_command_is_checked():
    for command_type in typing.get_args(commands.Command):
        blobs = []
        info = msgspec.inspect.type_info(command_type)
        command = create_example(info, blobs)
        if command_type is commands.CommitRound:  # Its sums are never stored.
            blobs.remove(command.sums[0].report.blob)
        assert {x.id for x in generate_new_blobs(command)} == {x.id for x in blobs}, command_type
