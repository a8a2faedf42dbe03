"""Training scalars that measure the base version, on the state machine alone."""

import math
from unittest import mock

import msgspec
import pytest
from support.api_calls import create_call
from support.cells import Cells
from support.evaluations import create_scalars, send_release
from support.scenario import Scenario
from support.task_changes import get_terms

from lomara.client.comparison import compare_tasks
from lomara.coordinator.api.operations.statistics import list_results
from lomara.coordinator.api.operations.versions import describe_version
from lomara.core.tasks.retention import find_best_version
from lomara.core.updates.metrics import compute_means
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.statistics_api import TaskResultList

MARKER = "lomara.base_scalars"


def upload_loss(scenario, lease, loss, is_marked=True):
    scalars = create_scalars(loss)
    scalars["task"] |= {MARKER: 1.0} if is_marked else {}
    send_release(scenario, lease, "uploaded")
    update = link.Update(lease, 10, 10, 1.0, scalars)
    scenario.report(link.SumStored(scenario.create_blob(), [update]))


def run_rounds(scenario, *losses, is_marked=True):
    for loss in losses:
        upload_loss(scenario, scenario.grant("a"), loss, is_marked)
        scenario.publish()


def describe_task(scenario):
    """Return the best version's number and each version's loss."""
    task = scenario.state.tasks["task"]
    losses = [compute_means(version.metrics).get("loss") for version in task.versions]
    return find_best_version(task).number, losses


@pytest.mark.parametrize("retain_versions", [1, 10])
def test_best_version_is_the_one_that_was_measured(retain_versions):
    scenario = Scenario()
    scenario.submit(best_metric="loss", retain_versions=retain_versions, max_staleness=0)
    run_rounds(scenario, 4.0, 1.0, 0.0, math.inf, 4.0)

    assert describe_task(scenario) == (2, [4.0, 1.0, 0.0, None, 4.0, None])
    assert scenario.state.tasks["task"].versions[2].model_id is not None


def test_stale_update_counts_for_its_own_base_and_can_displace_the_best_version():
    scenario = Scenario()
    scenario.submit(best_metric="loss")
    run_rounds(scenario, 3.0)
    stale_lease = scenario.grant("b")
    run_rounds(scenario, 1.0)
    assert describe_task(scenario) == (1, [3.0, 1.0, None])

    upload_loss(scenario, stale_lease, 9.0)
    run_rounds(scenario, 2.0)

    assert describe_task(scenario) == (2, [3.0, 5.0, 2.0, None])


def test_marked_scalars_replace_those_of_an_earlier_agent():
    scenario = Scenario()
    scenario.submit(best_metric="loss")
    run_rounds(scenario, 1.0, is_marked=False)
    run_rounds(scenario, 5.0, 3.0)

    assert describe_task(scenario) == (2, [None, 5.0, 3.0, None])


def test_root_adds_the_scalars_of_every_cell():
    cluster = Cells()
    cluster.submit(best_metric="loss", min_updates=2)
    for losses in ((4.0, 6.0), (1.0, 3.0)):
        for cell, loss in zip(cluster.cells, losses, strict=False):
            upload_loss(cell, cell.grant(next(iter(cell.state.boxes))), loss)
        cluster.publish()

    assert describe_task(cluster.root) == (1, [5.0, 2.0, None])


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_marker_waits_for_cluster_version_5(cluster_version):
    scenario = Scenario()
    scenario.state.cluster_version = cluster_version
    scenario.submit(best_metric="loss")
    run_rounds(scenario, 1.0)

    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))
    assert (MARKER in terms.scalars) == (cluster_version == 5)
    assert describe_task(scenario)[0] == (0 if cluster_version == 5 else 1)


def test_sites_mean_names_the_version_that_it_measured():
    scenario = Scenario()
    scenario.submit()
    stale_lease = scenario.grant("b")
    run_rounds(scenario, 3.0)
    upload_loss(scenario, stale_lease, 9.0)
    run_rounds(scenario, 1.0)

    (site,) = scenario.state.tasks["task"].site_metrics.values()

    assert (site.version, compute_means(site.means)) == (1, {"loss": 1.0})


def test_comparison_ranks_the_latest_version_that_was_measured():
    scenario = Scenario()
    scenario.submit()
    run_rounds(scenario, 3.0, 1.0)
    task, client = scenario.state.tasks["task"], mock.Mock()
    content = msgspec.json.encode(list_results(create_call(scenario, "")))
    client.session.call.return_value = msgspec.json.decode(content, type=TaskResultList)
    client.list_versions.return_value = [describe_version(task, x) for x in task.versions]

    (row,) = compare_tasks(client, [], "loss", None, "best").tasks

    assert (row.version, row.value) == (1, 1.0)


def test_partial_mean_does_not_delete_the_best_version():
    scenario = Scenario()
    scenario.submit(best_metric="loss", retain_versions=3, max_staleness=2)
    run_rounds(scenario, 5.0, 2.0, 5.0, 5.0, 5.0, 5.0)
    stale_lease = scenario.grant("b")
    run_rounds(scenario, 1.0)
    assert describe_task(scenario)[0] == 6

    upload_loss(scenario, stale_lease, 9.0)
    run_rounds(scenario, 5.0)

    assert describe_task(scenario)[0] == 1


def test_displaced_best_version_is_deleted_once_its_rival_has_all_metrics():
    scenario = Scenario()
    scenario.submit(best_metric="loss", retain_versions=3, max_staleness=2)
    run_rounds(scenario, 5.0, 2.0, 5.0, 5.0, 5.0, 5.0, 1.0, 5.0, 5.0)

    versions = scenario.state.tasks["task"].versions
    assert [version.number for version in versions if version.model_id] == [6, 7, 8, 9]


def test_partial_mean_does_not_stop_an_improving_task():
    scenario = Scenario()
    scenario.submit(best_metric="loss", early_stopping_versions=1, max_staleness=2)
    run_rounds(scenario, 5.0)
    stale_lease = scenario.grant("b")
    run_rounds(scenario, 6.0)
    task = scenario.state.tasks["task"]
    assert task.stop_version is None

    upload_loss(scenario, stale_lease, 2.0)
    run_rounds(scenario, 7.0, 7.0)
    assert (describe_task(scenario)[0], task.stop_version) == (1, None)
    run_rounds(scenario, 7.0)
    assert task.stop_version == 5


@pytest.mark.parametrize("has_replaced_trunk", [False, True])
def test_version_0_gets_no_metrics_of_another_members_trunk(has_replaced_trunk):
    scenario = Scenario()
    scenario.submit(best_metric="loss")
    scenario.state.tasks["task"].has_replaced_trunk = has_replaced_trunk
    run_rounds(scenario, 0.0, 1.0)

    expected = (1, [None, 1.0, None]) if has_replaced_trunk else (0, [0.0, 1.0, None])
    assert describe_task(scenario) == expected
