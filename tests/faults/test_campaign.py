"""The conditions for which a campaign waits between faults."""

import random
from unittest import mock

import pytest

from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.campaign import _CampaignRun


@pytest.mark.parametrize(
    ("publish_time", "round_seconds", "is_recovered"),
    [(99, 2, False), (101, 2, True), (99, 60, True)],
)
async def test_recovery_needs_a_new_version_of_a_short_round(
    publish_time, round_seconds, is_recovered
):
    task = mock.Mock(status="running")
    task.latest.publish_time, task.spec.round_seconds = publish_time, round_seconds
    injector = mock.MagicMock()
    client = injector.cluster.create_client.return_value.__enter__.return_value
    client.list_tasks.return_value, client.get_task.return_value = [task], task
    client.list_recent_versions.return_value.versions = [task.latest]  # It always has the latest.
    run = _CampaignRun(injector, WorkloadClock(0.0, 1.0), mock.Mock(), random.Random(0))

    assert await run._has_version_since(100) == is_recovered
