"""Archiving the records of old versions changes no answer of the API."""

import pytest
from support.blob_copies import set_copies

from lomara.coordinator.api import archives as archiver
from lomara.core.commands import ChangeTask, SetUnreadableBlobs
from lomara.core.tasks import archives, retention
from lomara.protocol import routes
from lomara.testing.api_cluster import create_spec, wait_until


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    """Nothing is archived until a test lowers MIN_ARCHIVE_RECORD_COUNT."""
    monkeypatch.setattr(archives, "RECENT_RECORD_COUNT", 2)
    monkeypatch.setattr(archiver, "ARCHIVE_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(archiver, "MAX_CACHED_RECORD_COUNT", 1)


async def publish_versions(cluster, count):
    for index in range(count):
        await cluster.publish_version(scalars={"loss": 1 / (index + 1)})


async def start_task(cluster, version_count):
    """Version 1 is pinned."""
    await cluster.submit(create_spec(retain_versions=1))
    cluster.join_boxes({"box": "site"})
    await publish_versions(cluster, 1)
    await cluster.call(routes.PIN_VERSION, {"pinned": True}, task="xray", version=1)
    await publish_versions(cluster, version_count - 1)


async def archive_records(cluster, monkeypatch):
    task, archive_count = cluster.state.tasks["xray"], len(cluster.state.tasks["xray"].archives)
    with monkeypatch.context() as patch:
        patch.setattr(archives, "MIN_ARCHIVE_RECORD_COUNT", 2)
        await wait_until(lambda: len(task.archives) > archive_count)


async def collect_answers(cluster):
    middle_time = (await cluster.call(routes.GET_VERSION, task="xray", version=4)).json.get(
        "publish_time", 0
    )
    requests = [(routes.LIST_VERSIONS, {"limit": limit}, {}) for limit in (1, 3, 7, 1000)]
    requests += [(routes.LIST_VERSIONS, {"since": x, "limit": 3}, {}) for x in (-1, 0, 3, 7, 99)]
    requests += [(routes.GET_VERSION, None, {"version": number}) for number in range(14)]
    requests += [(routes.GET_MANIFEST, None, {"version": number}) for number in range(1, 14)]
    requests += [(routes.LIST_SITE_METRICS, {"version": 2}, {})]
    requests += [(routes.PIN_VERSION, {"pinned": x}, {"version": 3}) for x in (True, False)]
    replies = [await cluster.call(x, body, task="xray", **path) for x, body, path in requests]
    for query in ({}, {"since_time": 0}, {"since_time": middle_time}, {"since_time": 1e9}):
        replies.append(await cluster.call(routes.LIST_RECENT_VERSIONS, query))
        replies.append(await cluster.call(routes.LIST_RECENT_VERSIONS, query | {"limit": 4}))
    return [(reply.status, reply.json | {"cluster_time": None}) for reply in replies]


@pytest.mark.slow
@pytest.mark.parametrize("max_record_count", [1000, 7])
async def test_answers_are_the_same_before_and_after_archiving(
    api_cluster, monkeypatch, max_record_count
):
    monkeypatch.setattr(retention, "MAX_VERSION_RECORD_COUNT", max_record_count)
    await start_task(api_cluster, 7)
    task = api_cluster.state.tasks["xray"]
    expected = await collect_answers(api_cluster)

    await archive_records(api_cluster, monkeypatch)

    assert [version.number for version in retention.list_versions(task)] == [1, 6, 7]
    assert await collect_answers(api_cluster) == expected

    # The second archive overlaps the first, unless version 1 is now too old for a record.
    await api_cluster.call(routes.PIN_VERSION, {"pinned": False}, task="xray", version=1)
    await publish_versions(api_cluster, 3)
    expected = await collect_answers(api_cluster)

    await archive_records(api_cluster, monkeypatch)

    assert [version.number for version in retention.list_versions(task)] == [9, 10]
    assert await collect_answers(api_cluster) == expected
    versions = (await api_cluster.call(routes.LIST_VERSIONS, task="xray")).json["versions"]
    assert [version["number"] for version in versions] == list(range(11))[-max_record_count:]


async def test_archive_is_deleted_once_too_old_or_with_its_task(api_cluster, monkeypatch):
    monkeypatch.setattr(retention, "MAX_VERSION_RECORD_COUNT", 6)
    await start_task(api_cluster, 4)
    await archive_records(api_cluster, monkeypatch)
    state, task = api_cluster.state, api_cluster.state.tasks["xray"]
    first_blob_id = task.archives[0].blob_id

    await publish_versions(api_cluster, 4)
    assert first_blob_id not in state.blobs

    await archive_records(api_cluster, monkeypatch)
    second_blob_id = task.archives[0].blob_id
    driver = api_cluster.drivers[api_cluster.leader]
    await driver.execute(ChangeTask("xray", "cancel"), ChangeTask("xray", "delete"))
    assert second_blob_id not in state.blobs


async def test_lost_archive_is_named_until_a_recovery_discards_it(api_cluster, monkeypatch):
    await start_task(api_cluster, 5)
    await archive_records(api_cluster, monkeypatch)
    state, blob_id = api_cluster.state, api_cluster.state.tasks["xray"].archives[0].blob_id
    set_copies(state, blob_id, [])
    await api_cluster.drivers[api_cluster.leader].execute(SetUnreadableBlobs([blob_id], []))

    reply = await api_cluster.call(routes.LIST_VERSIONS, task="xray")
    assert reply.code == "unavailable"
    assert "versions 0 to 3" in reply.json["message"] and "task recover" in reply.json["message"]
    assert (await api_cluster.call(routes.LIST_VERSIONS, {"since": 3}, task="xray")).status == 200

    reply = await api_cluster.call(routes.RECOVER_TASK, {"accept_data_loss": True}, task="xray")

    assert reply.json["warnings"] == ["xray loses archived records of versions 0 to 3"]
    versions = (await api_cluster.call(routes.LIST_VERSIONS, task="xray")).json["versions"]
    assert [version["number"] for version in versions] == [1, 4, 5]
    reply = await api_cluster.call(routes.GET_VERSION, task="xray", version=2)
    assert (reply.code, "recovery" in reply.json["message"]) == ("not_found", True)
