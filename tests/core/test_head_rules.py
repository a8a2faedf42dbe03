"""A merged member's head is aggregated as if its task were alone."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from support.lease_states import plan_orders
from support.scenario import FAMILY, WORKER, Scenario

from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease
from lomara.gateway.privacy import pool_updates
from lomara.leadership.grants import GrantWriter
from lomara.protocol import api, link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.normalization import list_statistic_names

FEATURES = ("elastic", "head_statistics")
KEYS = {"min_work_fraction": 0.5, "max_work_fraction": 3.0, "max_staleness": 3}


def create_scenario(tasks, features=FEATURES, cluster_version=5, **keys):
    scenario = Scenario()
    scenario.state.cluster_version = cluster_version
    capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), features=features)
    for box in "abc":
        scenario.report(link.BoxJoined(2, Hello(1, box, scenario.site, capacity, [], [])))
    for name in tasks:
        scenario.submit(name, **KEYS, **keys, **(FAMILY if len(tasks) > 1 else {}))
    if len(tasks) > 1:
        scenario.compose(tasks[0])
    return scenario


def store_sum(scenario, updates):
    for update in updates:
        scenario.report(link.BoxSent(Release(update.lease, "uploaded")))
    scenario.report(link.SumStored(scenario.create_blob(), updates))


def create_update(scenario, lease, head_count, trunk_count, work_fraction):
    is_merged = len(find_lease(scenario.state, lease).tasks) > 1
    count = trunk_count if is_merged else head_count
    update = link.Update(lease, count, count, 1.0, {}, work_fraction=work_fraction)
    if count != head_count:
        update.members = {"y": link.MemberWeight(head_count, head_count)}
    return update


def train_head(tasks, seed, optimizer, split_version=None):
    """Return y's head and manifest in each version. Each box trains the head toward a value."""
    generator, scenario = random.Random(seed), create_scenario(tasks, optimizer=optimizer)
    head_counts = {box: generator.choice([1, 30, 900]) for box in "abc"}
    trunk_counts = {box: generator.choice([900, 50_000]) for box in "abc"}
    head, optimizer_state, bases, results = np.zeros(2, np.float32), None, {}, []
    for version in range(8):
        if version == split_version:
            scenario.apply(commands.SplitJob([["x"], ["y"]]))
        job = scenario.get_job("y")
        for box in sorted({*"abc"} - job.leases.keys()):
            grant = commands.GrantLease(box, job.name, 1, 1.0, 5.0, 10**6, 1.0, WORKER)
            scenario.apply(grant)
            bases[box] = version, head
        name = "y/head.weight" if len(job.tasks) > 1 else "head.weight"
        model, terms = serialize_tensors({name: head}), []
        for box, period in zip("abc", (1, 2, 3), strict=True):
            if (version + 1) % period == 0:
                base_version, base = bases[box]
                counts, work = (head_counts[box], trunk_counts[box]), generator.uniform(0.5, 3)
                store_sum(scenario, [create_update(scenario, job.leases[box], *counts, work)])
                delta = encode_update(model, {name: head + np.float32((period - base) / work)})
                terms.append(Term(delta.data, counts[0] / (1 + version - base_version) ** 0.5))
        scenario.advance(60)
        order = next(x for x in plan_orders(scenario) if x.inputs.job == job.name)
        total = memoryview(bytearray(get_sum_layout(parse_layout(model)).size))
        accumulate_terms(total, parse_layout(model), terms)
        result = aggregate_round(
            model,
            total,
            order.total_weight,
            order.optimizer,
            optimizer_state,
            members=order.inputs.members,
            optimizer_members=order.optimizer_members,
            head_rules=order.head_rules,
            work_scale=order.work_scale,
        )
        head, optimizer_state = view_tensors(result.model)[name].copy(), result.optimizer_state
        manifest = encode_manifests(order)[-1]
        results.append((head[0], msgspec.json.decode(manifest, type=api.Manifest).work_scale))
        scenario.report(scenario.create_aggregation_report("y"))
    return results


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("split_version", [None, 4])
@pytest.mark.parametrize("name", ["fedavg", "fedavgm", "fedadam"])
def test_head_equals_that_of_the_task_alone(name, split_version, seed):
    optimizer = OptimizerSpec(name=name)

    merged = train_head("xy", seed, optimizer, split_version)

    np.testing.assert_allclose(merged, train_head("y", seed, optimizer), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("min_sum_size", [1, 2])
@pytest.mark.parametrize(("cluster_version", "expected"), [(5, 0.75), (4, 2.625)])
def test_head_has_the_mean_work_of_its_own_boxes(cluster_version, expected, min_sum_size):
    scenario = create_scenario("xy", cluster_version=cluster_version)
    sizes = {"a": (0, 1000, 3.0), "b": (100, 100, 0.5), "c": (100, 100, 1.0)}
    updates = [create_update(scenario, scenario.grant(x, "y"), *sizes[x]) for x in "abc"]
    if min_sum_size > 1:
        updates = pool_updates(updates, min_sum_size, pools_head_work=cluster_version == 5)
    store_sum(scenario, updates)
    scenario.advance(60)

    [order] = plan_orders(scenario)

    manifest = msgspec.json.decode(encode_manifests(order)[1], type=api.Manifest)
    assert (order.head_rules["y"].work_scale or order.work_scale) == pytest.approx(expected)
    assert manifest.work_scale == pytest.approx(expected)
    assert (manifest.trunk_work_scale or manifest.work_scale) == pytest.approx(2.625)


def grant_with_variance_of_x(features):
    scenario = create_scenario("xy", features)
    task = scenario.state.tasks["x"]
    task.info = replace(task.info, variance_tensors=("head.5",))
    lease = find_lease(scenario.state, scenario.grant("a", "x"))
    ((_, order),) = GrantWriter(scenario.state).create_orders([lease])
    return order


def test_box_takes_only_a_members_own_statistics_for_those_of_its_head():
    order = grant_with_variance_of_x(FEATURES)

    terms, names = order.terms, ["x/head.5", "y/head.5"]
    patterns = terms.buffer_tensors, terms.head_buffer_tensors
    assert list_statistic_names(names, terms.members, *patterns) == {"x/head.5"}
    assert order.leases[0].work_bounds == (0.5, 3.0)


def test_box_that_cannot_tell_the_heads_statistics_apart_normalizes_no_update():
    assert grant_with_variance_of_x(("elastic",)).leases[0].work_bounds is None
