"""Each worker ends a batch with the leader's current directory."""

from msgspec.structs import replace
from support.replicas import WORKER_INFO, Replicas

from lomara.leadership.sessions import create_directory
from lomara.protocol.link import Directory, LinkHello


def test_workers_that_connect_in_one_batch_learn_of_each_other():
    leader = Replicas().leader
    names = ["first/0", "second/0"]
    for name in names:
        info = replace(WORKER_INFO, name=name, node=name.partition("/")[0])
        leader.connect(LinkHello(info, None, 0.0))

    _, orders = leader.take_output()

    for name in names:
        directories = [order for order in orders[name] if isinstance(order, Directory)]
        assert directories[-1] == create_directory(leader.state)
