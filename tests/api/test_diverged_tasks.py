"""No view presents a diverged task's last finite loss as its current one."""

import math

import msgspec
import pytest

from api.browser import open_dashboard, requires_chromium
from lomara.cli.output import describe_metrics
from lomara.client.tensorboard import list_scalars
from lomara.protocol import routes
from lomara.protocol.api import VersionInfo
from lomara.protocol.values import BASE_SCALARS_MARKER
from lomara.testing.api_cluster import MEMBER, create_spec, wait_until

DIVERGED = {"not_finite.loss": 1.0, "accuracy": 0.5}


async def publish_versions(cluster, *reports):
    await cluster.submit(create_spec())
    cluster.join_boxes({"a": "north"})
    versions = cluster.state.tasks["xray"].versions
    for number, scalars in enumerate(reports, 1):
        await cluster.publish_version(scalars=scalars)
        await wait_until(lambda number=number: versions[-1].number == number)


@pytest.mark.slow
@requires_chromium
@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([{"loss": 0.125, "accuracy": 0.9}, DIVERGED], "losstraining not finite"),
        ([DIVERGED], "losstraining not finite"),
        ([{"accuracy": 0.875}, {"loss": 2.0}], "accuracytraining 0.875 at v1"),
    ],
)
async def test_dashboard_shows_the_state_of_the_last_version(api_cluster, reports, expected):
    await publish_versions(api_cluster, *reports)
    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        await dashboard.expect_text(dashboard.view.locator(".task"), expected)
        await dashboard.open_link("xray", "Publish lag")
        await dashboard.expect_text(dashboard.view, expected)
        expected_row_count = 2 if reports[-1] is DIVERGED else 0  # The version's and the site's.
        assert await dashboard.get_row("not finite").count() == expected_row_count


@pytest.mark.slow
@requires_chromium
async def test_dashboard_shows_the_means_of_the_latest_versions_base(api_cluster):
    await publish_versions(api_cluster, {"loss": 0.375, BASE_SCALARS_MARKER: 1.0})
    profile = api_cluster.create_profile(MEMBER)
    async with open_dashboard(profile, fragment="compare?tasks=xray") as dashboard:
        await dashboard.expect_text(dashboard.get_row("xray"), "v0, last measured0.375")
        await dashboard.open_link("xray", "Base loss")
        await dashboard.expect_text(dashboard.get_row("v1").first, "0.375")


async def test_site_metrics_and_tensorboard_have_the_non_finite_reports(api_cluster):
    await publish_versions(api_cluster, DIVERGED)
    (site,) = (await api_cluster.call(routes.LIST_SITE_METRICS, task="xray")).json["sites"]
    assert site["training"]["non_finite_counts"] == {"loss": 1}
    latest = (await api_cluster.call(routes.GET_TASK, task="xray")).json["latest"]
    scalars = list_scalars(msgspec.convert(latest, VersionInfo))
    assert math.isnan(scalars["training/loss"]) and scalars["not_finite/training/loss"] == 1


def test_command_line_marks_each_mean_that_omits_reports():
    counts = {"training/loss": 3, "training/auc": 1, "evaluation/accuracy": 1}
    expected = {"accuracy": "0.5", "auc": "0.25 (1 not finite)", "loss": "not finite"}
    assert describe_metrics({"accuracy": 0.5, "auc": 0.25}, counts, "training/") == expected
