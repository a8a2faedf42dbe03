"""Each member's own weights, tensor rules and trunk, from the state machine's orders to tensors."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from support.families import create_family, publish_first_version, upload_update
from support.lease_states import apply_actions, plan_orders

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    compose_model,
    get_sum_layout,
)
from lomara.core import commands
from lomara.core.jobs.splits import plan_member_split
from lomara.core.updates.metrics import compute_means
from lomara.leadership.controller import Controller
from lomara.protocol import api, link
from lomara.protocol.box import Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors, view_tensors


def list_published_boxes(scenario, task):
    scenario.advance(60)
    entries = scenario.get_job(task).sealed_round.entries
    scenario.report(scenario.create_aggregation_report(task))
    return sorted(entry.lease.partition(":")[0] for entry in entries)


def test_head_keeps_its_weights_in_the_round_that_a_split_passes_on():
    scenario = create_family()
    first, second = scenario.grant("a", "x"), scenario.grant("b", "x")
    upload_update(scenario, first, 1000, x=990)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    upload_update(scenario, second, 1000, x=10)
    upload_update(scenario, scenario.grant("c", "x"), 50)
    scenario.advance(60)

    order = next(item for item in plan_orders(scenario) if item.inputs.job == "x")
    assert (order.total_weight, order.head_rules["x"].total_weight) == (2050, 1050)
    manifest = msgspec.json.decode(encode_manifests(order)[0], type=api.Manifest)
    weights = [(item.weight, item.trunk_weight) for item in manifest.updates]
    assert weights == [(990, 1000), (10, 1000), (50, None)]


def test_box_without_samples_of_a_member_does_not_count_for_its_minimum():
    scenario = create_family(y={"min_updates": 2})
    publish_first_version(scenario)
    upload_update(scenario, scenario.grant("a", "x"))
    assert upload_update(scenario, scenario.grant("b", "x"), y=0)
    scenario.advance(60)
    assert scenario.get_job("y").sealed_round is None

    upload_update(scenario, scenario.grant("c", "x"), y=1)
    assert len(scenario.get_job("y").sealed_round.entries) == 3


def test_member_without_samples_leaves_a_stalled_job():
    scenario = create_family("xyz", x={"min_updates": 2})
    job, running = scenario.get_job("x"), scenario.grant("b", "x")
    upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.advance(241)
    assert plan_member_split(scenario.state, job) is None

    upload_update(scenario, running, y=0)
    scenario.apply(plan_member_split(scenario.state, job))
    scenario.compose("x")
    for box in "ab":
        assert upload_update(scenario, scenario.grant(box, "x"))

    assert list_published_boxes(scenario, "x") == ["a", "b"]
    assert (scenario.get_job("x").tasks, scenario.get_job("x").measure_affinity) == (
        ("x", "z"),
        True,
    )
    assert scenario.get_job("y").sealed_round is None


def test_member_does_not_leave_a_job_whose_minimum_may_be_uploaded():
    scenario = create_family()
    publish_first_version(scenario)
    job, running = scenario.get_job("x"), scenario.grant("b", "x")
    assert upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.advance(241)
    scenario.report(link.BoxSent(Release(running, "uploaded")))
    assert plan_member_split(scenario.state, job) is None

    assert upload_update(scenario, running, y=0)
    scenario.apply(plan_member_split(scenario.state, job))
    assert list_published_boxes(scenario, "x") == ["a", "b"]
    assert upload_update(scenario, scenario.grant("c", "y"))
    assert list_published_boxes(scenario, "y") == ["a", "b", "c"]


def test_leader_splits_off_the_member_without_samples():
    scenario = create_family("xy")
    upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.advance(241)

    Controller(scenario.state).plan()

    assert [scenario.get_job(name).tasks for name in "xy"] == [("x",), ("y",)]


@pytest.mark.parametrize("empty_members", ["yy", "xy"])
def test_box_without_samples_of_a_member_can_train_it_after_the_split(empty_members):
    scenario = create_family(x={"min_updates": 2}, y={"min_updates": 2})
    for box, member in zip("ab", empty_members, strict=True):
        upload_update(scenario, scenario.grant(box, "x"), **{member: 0})
    scenario.advance(239)
    assert plan_member_split(scenario.state, scenario.get_job("x")) is None
    scenario.advance(2)
    scenario.apply(plan_member_split(scenario.state, scenario.get_job("x")))

    for name in "xy":
        for box in "ab":
            assert upload_update(scenario, scenario.grant(box, name))
            with pytest.raises(LomaraError, match="has contributed"):
                scenario.grant(box, name)
    for name in "xy":
        assert list_published_boxes(scenario, name) == ["a", "b"]


def test_update_without_samples_of_a_group_that_arrives_after_the_split_excludes_no_box():
    scenario = create_family()
    lease = scenario.grant("a", "x")
    scenario.apply(commands.SplitJob([["y"], ["x"]]))
    scenario.compose("y")
    assert not upload_update(scenario, lease, y=0)

    for name in "xy":
        assert upload_update(scenario, own_lease := scenario.grant("a", name))
        assert scenario.publish(name) == [own_lease]


def test_version_lists_one_update_of_a_box_that_gains_samples_after_the_split():
    scenario = create_family()
    upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    upload_update(scenario, scenario.grant("a", "y"))
    assert len(scenario.publish("y")) == 1


def test_acknowledged_box_without_samples_gets_no_second_lease_after_the_split():
    scenario = create_family()
    publish_first_version(scenario)
    assert upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))

    with pytest.raises(LomaraError, match="has contributed"):
        scenario.grant("a", "y")
    scenario.advance(1000)
    assert plan_member_split(scenario.state, scenario.get_job("y")) is None
    upload_update(scenario, scenario.grant("b", "y"))
    assert list_published_boxes(scenario, "y") == ["a", "b"]


@pytest.mark.parametrize("is_split", [False, True])
def test_overdue_synchronous_round_leases_the_box_that_only_a_member_needs(is_split):
    keys = {"max_staleness": 0, "min_updates": 2}
    scenario = create_family(x=keys, y=keys)
    publish_first_version(scenario)
    assert upload_update(scenario, scenario.grant("a", "x"))
    assert upload_update(scenario, scenario.grant("b", "x"), y=0)
    if is_split:
        scenario.apply(commands.SplitJob([["x"], ["y"]]))
    scenario.advance(119)

    Controller(scenario.state).plan()

    assert list(scenario.get_job("y").leases) == ["c"]


def test_boxes_with_samples_of_different_members_train_one_version_together():
    scenario = create_family(x={"min_updates": 1}, y={"min_updates": 1})
    assert not upload_update(scenario, scenario.grant("a", "x"), y=0)
    assert scenario.state.tasks["y"].error_counts == {"no_samples": 1}
    with pytest.raises(LomaraError, match="has contributed"):
        scenario.grant("a", "x")

    assert upload_update(scenario, scenario.grant("b", "x"), x=0)
    assert upload_update(scenario, scenario.grant("a", "x"), y=0)
    assert list_published_boxes(scenario, "x") == ["a", "b"]
    for box, member in zip("ab", "yx", strict=True):
        assert upload_update(scenario, scenario.grant(box, "x"), **{member: 0})
    assert list_published_boxes(scenario, "x") == ["a", "b"]


@pytest.mark.parametrize("cause", ["offline", "config", "empty"])
def test_empty_updates_leave_a_member_the_boxes_for_its_minimum(cause):
    scenario = create_family(y={"min_updates": 2})
    publish_first_version(scenario)
    if cause == "offline":
        scenario.report(link.BoxLeft("c", 1, 0.0))
    elif cause == "config":
        scenario.apply(commands.UpdateTask("y", {"config": {"label": 2}}, None))
    else:
        assert upload_update(scenario, scenario.grant("c", "x"), y=0)

    assert not upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.apply(commands.UpdateTask("y", {"min_updates": 1}, None))
    assert upload_update(scenario, scenario.grant("a", "x"))


def test_refused_box_trains_again_after_the_update_of_a_box_that_has_left():
    scenario = create_family(x={"min_updates": 2})
    assert not upload_update(scenario, scenario.grant("a", "x"), y=0)
    lease = scenario.grant("b", "x")
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    scenario.report(link.BoxLeft("b", 1, 0.0))
    assert scenario.store_sum(lease).acknowledged == [lease]

    assert upload_update(scenario, scenario.grant("a", "x"), y=0)


def test_sum_is_accepted_if_its_box_with_samples_has_left():
    scenario = create_family()
    updates = [link.Update(scenario.grant(box, "x"), 10, 10, 1.0, {}) for box in "ab"]
    updates[0].members = {"y": link.MemberWeight(0, 0.0)}
    scenario.report(link.BoxSent(Release(updates[1].lease, "uploaded")))
    scenario.report(link.BoxLeft("b", 1, 0.0))
    scenario.report(link.SumStored(scenario.create_blob(), updates))

    assert scenario.get_job("x").open_round.boxes == {"a", "b"}


@pytest.mark.parametrize("seed", range(30))
def test_every_member_publishes_once_all_boxes_have_its_samples(seed):
    generator = random.Random(seed)
    keys = {name: {"min_updates": generator.randint(1, 3)} for name in "xyz"}
    scenario = create_family("xyz", **keys)

    def run_steps(empty_probability):
        for _ in range(40):
            job, box = scenario.get_job(generator.choice("xyz")), generator.choice("abc")
            if job.model_id is None:
                scenario.compose(job.tasks[0])
            elif job.sealed_round:
                list_published_boxes(scenario, job.tasks[0])
            elif split := plan_member_split(scenario.state, job):
                scenario.apply(split)
            elif box not in job.contributors:
                counts = {x: 0 for x in job.tasks if generator.random() < empty_probability}
                if len(counts) < len(job.tasks):
                    upload_update(scenario, scenario.grant(box, job.tasks[0]), **counts)
            scenario.advance(30)

    run_steps(generator.random())
    numbers = {name: task.versions[-1].number for name, task in scenario.state.tasks.items()}
    for _ in range(4):
        run_steps(0.0)
    assert all(x.versions[-1].number > numbers[name] for name, x in scenario.state.tasks.items())


def test_only_the_empty_update_of_a_divisible_sum_is_refused():
    scenario = create_family(y={"min_updates": 2})
    empty, other = (link.Update(scenario.grant(box, "x"), 10, 10, 1.0, {}) for box in "ab")
    empty.members = {"y": link.MemberWeight(0, 0.0)}
    report = link.SumStored(scenario.create_blob(), [empty, other])
    [verdict] = (x for x in scenario.report(report) if isinstance(x, link.SumVerdict))

    assert ([x.lease for x in verdict.rejected], verdict.acknowledged) == ([empty.lease], [])
    assert scenario.store_sum(other.lease).acknowledged == [other.lease]


def test_member_can_end_before_a_round_that_lacks_its_own_minimum():
    scenario = create_family()
    publish_first_version(scenario)
    assert upload_update(scenario, scenario.grant("a", "x"), y=0)
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    scenario.apply(commands.UpdateTask("y", {"max_versions": 1}, None))

    assert scenario.state.tasks["y"].status == "finished"


def test_variance_of_one_head_is_no_rule_for_another():
    scenario = create_family()
    task = scenario.state.tasks["x"]
    task.info = replace(task.info, variance_tensors=("head.5",))
    scenario.upload(scenario.grant("a", "x"))
    scenario.advance(60)
    [order] = plan_orders(scenario)
    tensors = {name: np.zeros(1, np.float32) for name in ("x/head.5", "y/head.5")}
    model = serialize_tensors(tensors)
    update = encode_update(model, {name: tensor - 1 for name, tensor in tensors.items()}).data
    total = memoryview(bytearray(get_sum_layout(parse_layout(model)).size))
    accumulate_terms(total, parse_layout(model), [Term(update, order.total_weight)])

    result = aggregate_round(
        model,
        total,
        order.total_weight,
        order.optimizer,
        members=order.inputs.members,
        variance_tensors=order.variance_tensors,
        head_rules=order.head_rules,
    )

    assert view_tensors(result.model) == {"x/head.5": 0, "y/head.5": -1}


def test_member_publishes_only_the_scalars_that_it_declares():
    scenario = create_family(x={"scalars": ("prevalence",)})
    lease = scenario.grant("a", "x")
    scalars = {name: {"loss": 1.0, "prevalence": 0.5} for name in "xy"}
    upload_update(scenario, lease, scalars=scalars)
    scenario.publish("x")

    for name, expected in (("x", scalars["x"]), ("y", {"loss": 1.0})):
        trained = scenario.state.tasks[name].versions[1]
        assert compute_means(trained.metrics) == expected


@pytest.mark.parametrize("others", ["y", "yz"])
def test_groups_continue_from_the_merged_trunk_before_version_1(others):
    scenario = create_family("x" + others)
    models = {
        task.versions[0].model_id: serialize_tensors(
            {"trunk": np.full(1, index, np.float32), "head.0": np.full(1, index, np.float32)}
        )
        for index, task in enumerate(scenario.state.tasks.values(), 1)
    }
    lease = scenario.grant("a", "x")
    apply_actions(scenario, "cancel", "delete", task="x")
    if "z" in others:
        apply_actions(scenario, "cancel", "delete", task="z")
    scenario.upload(lease)

    [order] = plan_orders(scenario)
    assert isinstance(order, link.ComposeJob)
    composed = compose_model([models[order.models[0].id]], order.members, models[order.trunk.id])
    assert view_tensors(composed) == {"trunk": 1, "head.0": 2}
    scenario.report(link.JobComposed("y", order.round_id, scenario.create_blob()))
    assert scenario.publish("y") == [lease]
    assert order.trunk.id not in scenario.state.blobs
