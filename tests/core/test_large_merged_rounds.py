"""No step of a coordinator costs the product of a round's members and updates."""

import random
import sys

import msgspec
import pytest
from support import scenario as scenario_module
from support.lease_states import plan_orders
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.cells.parts import add_part, send_part
from lomara.core.cells.state import Reopening
from lomara.core.rounds.reopening import rebuild_round
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.tasks import OptimizerSpec

MEMBER_COUNT = 64
UPDATE_COUNT = 300  # It exceeds the size of the job's sample of norms.


@pytest.fixture(autouse=True)
def skip_invariants(monkeypatch):
    monkeypatch.setattr(scenario_module, "validate_state", lambda state: None)


def create_sealed_round(member_count, update_count, cluster_version=5):
    """As many leases are running as the sealed round has updates."""
    scenario, generator = Scenario(), random.Random(0)
    scenario.state.cluster_version = cluster_version
    names = [f"member{index}" for index in range(member_count)]
    keys = {"optimizer": OptimizerSpec(name="fedavgm"), "max_staleness": 1}
    for name in names:
        scenario.submit(name, merge_size=member_count, **FAMILY, **keys)
    scenario.compose(names[0])
    updates = []
    for index in range(2 * update_count):
        scenario.join(f"box{index}")
        lease = scenario.grant(f"box{index}", names[0])
        if index < update_count:
            scenario.report(link.BoxSent(Release(lease, "uploaded")))
            counts = {name: generator.randrange(1, 1000) for name in names}
            members = {name: link.MemberWeight(x, float(x)) for name, x in counts.items()}
            updates.append(link.Update(lease, 1000, 1000.0, 1.0, {}, members=members))
    scenario.report(link.SumStored(scenario.create_blob(), updates))
    scenario.advance(60)
    job = scenario.get_job(names[0])
    assert (len(job.tasks), len(job.sealed_round.entries)) == (member_count, update_count)
    return scenario, job


def count_executed_lines(function, *arguments):
    line_count, previous_trace = 0, sys.gettrace()

    def trace_line(frame, event, argument):
        nonlocal line_count
        if frame.f_globals["__name__"] == "copy":  # Of the sample of norms, whose size is bounded.
            return None
        line_count += 1
        return trace_line

    sys.settrace(trace_line)
    try:
        function(*arguments)
    finally:
        sys.settrace(previous_trace)
    return line_count


def order_aggregation(scenario, job):
    assert plan_orders(scenario)


def publish_round(scenario, job):
    scenario.report(scenario.create_aggregation_report(job.tasks[0]))
    assert job.sealed_round is None


def split_job(scenario, job):
    scenario.apply(commands.SplitJob([[name] for name in job.tasks]))
    assert len(scenario.state.jobs) == len(job.tasks)


def reopen_round(scenario, job):
    rebuild_round(scenario.context, job, Reopening(job.open_round.serial + 1))


def create_part(scenario, job):
    parts = []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lomara.core.cells.parts.send_to_root", lambda _, part: parts.append(part))
        send_part(scenario.state, job)
    [part] = parts
    return part


def add_last_part(scenario, job):
    part = create_part(scenario, job)
    part = msgspec.msgpack.decode(msgspec.msgpack.encode(part), type=type(part))
    job.sealed_round.awaited_cells = (1,)
    add_part(scenario.context, 1, part)
    assert not job.sealed_round.awaited_cells


@pytest.mark.parametrize(
    "step", [order_aggregation, publish_round, split_job, reopen_round, add_last_part]
)
def test_work_for_each_update_does_not_grow_with_the_members(step):
    def count_lines_per_update(member_count):
        small_count, large_count = (
            count_executed_lines(step, *create_sealed_round(member_count, count))
            for count in (UPDATE_COUNT, 2 * UPDATE_COUNT)
        )
        return (large_count - small_count) / UPDATE_COUNT

    assert count_lines_per_update(MEMBER_COUNT) < count_lines_per_update(2) + MEMBER_COUNT / 4


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_order_has_few_bytes_for_each_member_of_an_update(cluster_version):
    scenario, _ = create_sealed_round(MEMBER_COUNT, UPDATE_COUNT, cluster_version)

    size = len(msgspec.msgpack.encode(plan_orders(scenario)))

    assert size < 10 * MEMBER_COUNT * UPDATE_COUNT


def test_part_and_rounds_of_a_split_do_not_repeat_every_members_weights():
    scenario, job = create_sealed_round(MEMBER_COUNT, UPDATE_COUNT)
    part_size = len(msgspec.msgpack.encode(create_part(scenario, job)))

    split_job(scenario, job)

    assert part_size < 10 * MEMBER_COUNT * UPDATE_COUNT
    for child in scenario.state.jobs.values():
        assert len(msgspec.msgpack.encode(child.sealed_round)) < 150 * UPDATE_COUNT


def test_worker_of_the_previous_release_gets_finished_manifests():
    scenario, job = create_sealed_round(3, 2, cluster_version=4)
    scenario.state.workers[WORKER].info.max_cluster_version = 4

    [order] = plan_orders(scenario)

    manifests = map(msgspec.json.decode, (order.manifest, *order.other_manifests))
    assert [[x["sample_count"] for x in item["updates"]] for item in manifests] == [
        [x.members[name].sample_count for x in job.sealed_round.entries] for name in job.tasks
    ]
