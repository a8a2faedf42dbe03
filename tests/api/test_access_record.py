"""A restore reads access.json from any majority of the coordinators."""

import asyncio

import msgspec
import pytest

from api.cluster import COORDINATORS, wait_until
from lomara.coordinator import access_recorder
from lomara.core.access_record import ACCESS_RECORD_FILE_NAME, AccessRecord
from lomara.protocol import routes


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(access_recorder, "INTERVAL_SECONDS", 0.01)


@pytest.fixture
def disable_periodic_saving(monkeypatch):
    monkeypatch.setattr(access_recorder.AccessRecorder, "run", lambda _: asyncio.Event().wait())


def count_records(cluster, condition):
    directories = map(cluster.directory.get_node_directory, COORDINATORS)
    paths = [directory / ACCESS_RECORD_FILE_NAME for directory in directories]
    records = [msgspec.json.decode(x.read_bytes(), type=AccessRecord) for x in paths if x.exists()]
    return sum(bool(condition(record.rules)) for record in records)


@pytest.mark.parametrize(
    ("route", "body", "condition"),
    [
        (
            routes.SET_REVOCATION,
            {"kind": "user", "name": "maya", "force": True},
            lambda rules: rules.revoked["user"],
        ),
        (routes.DELETE_SITE_TOKENS, None, lambda rules: not rules.token_digests),
        (routes.PAUSE_SITE, None, lambda rules: rules.site_rules),
    ],
    ids=["revocation", "token", "site rule"],
)
async def test_restriction_is_saved_on_a_majority_before_the_reply(
    api_cluster, route, body, condition
):
    await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "north"})
    await wait_until(lambda: count_records(api_cluster, lambda rules: rules.token_digests) == 3)
    leader = api_cluster.leader
    for name in set(COORDINATORS) - {leader}:
        api_cluster.logs[name].is_paused = True  # Its replica does not see the change.

    reply = await api_cluster.call(route, body, node=leader, site="north")

    assert reply.code == "ok"
    assert count_records(api_cluster, condition) >= 2
    await wait_until(lambda: count_records(api_cluster, condition) == 3)
    await asyncio.sleep(20 * access_recorder.INTERVAL_SECONDS)
    assert count_records(api_cluster, condition) == 3, "an older replica replaced the record"


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_record_is_saved_on_a_majority_before_a_snapshot_is_returned(
    disable_periodic_saving, api_cluster, role
):
    assert count_records(api_cluster, lambda _: True) == 0

    reply = await api_cluster.call(routes.CREATE_SNAPSHOT, node=getattr(api_cluster, role))

    assert reply.code == "ok"
    assert count_records(api_cluster, lambda _: True) >= 2
