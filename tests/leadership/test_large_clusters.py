"""The passes over all jobs or boxes are spaced or divided, and still reach every one."""

from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import AdvanceTime, ExpireLeases, SubmitTask
from lomara.leadership import expiry
from lomara.protocol import link
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob


def submit_tasks(leader, names):
    spec = leader.controller.state.tasks["task"].spec
    for name in names:
        model = Blob(f"0-{name}", "digest", 1000, ["a", "b"])
        leader.controller.apply(
            SubmitTask(replace(spec, name=name), ModelInfo(1000, 250, 1), model)
        )


def test_new_leader_expires_each_lease_once_although_it_indexes_them_in_steps(monkeypatch):
    monkeypatch.setattr(expiry, "INDEXED_BOXES_PER_PLAN", 1)
    leader = Leader()
    for index in range(6):
        leader.join_box(f"box{index}")
    leader.collect_orders(link.GrantLeases, 40)
    leader.fail_over()
    for node in "abc":
        leader.connect(node)
    leader.join_box("box5")  # It has lost its lease, and gets another before it is indexed.
    leader.collect_orders(link.GrantLeases, 40)
    controller = leader.controller
    leases = [lease for box in controller.state.boxes.values() for lease in box.leases.values()]

    controller.advance(max(lease.deadline for lease in leases) + 5)
    controller.plan()

    (command,) = (x for x in controller.take_output()[0] if isinstance(x, ExpireLeases))
    assert len(leases) == 6
    assert sorted(command.leases) == sorted(lease.id for lease in leases)


def test_clock_of_many_jobs_advances_in_larger_steps():
    leader = Leader()
    submit_tasks(leader, [f"task{index}" for index in range(531)])
    controller = leader.controller

    for step in range(1, 1001):
        controller.advance(step / 1000)

    step_count = sum(isinstance(x, AdvanceTime) for x in controller.take_output()[0])
    assert 19 <= step_count <= 20
    assert controller.state.time >= 0.95
