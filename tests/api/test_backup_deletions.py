"""Which deletions a backup postpones (7.314)."""

import pytest

from lomara.coordinator.api.forwarding import LeaderForwarder
from lomara.coordinator.api.operations.backup import ENCODING_TIMEOUT_SECONDS, REPLICA_PATH
from lomara.core.blobs import discard_blobs
from lomara.protocol import link, routes
from lomara.storage.peers import create_blob


def list_deleted_ids(controller, released_blobs):
    discard_blobs(controller._context, released_blobs)
    orders = controller.take_output()[1].get("store0/0", [])
    return [key for x in orders if isinstance(x, link.DeleteBlobs) for key in x.blob_ids]


async def test_backup_postpones_only_the_deletion_of_earlier_blobs(api_cluster):
    earlier = api_cluster.store_blob(b"sum")
    assert (await api_cluster.call(routes.CREATE_SNAPSHOT)).code == "ok"
    query = {"digest": earlier.digest, "size": earlier.size}
    assert (await api_cluster.call(routes.DOWNLOAD_BLOB, query, blob=earlier.id)).body == b"sum"
    controller = api_cluster.drivers[api_cluster.leader].controller
    start_time = controller.state.time

    controller.advance(start_time + 60)
    later = create_blob(controller.state.time, earlier.digest, earlier.size)
    assert list_deleted_ids(controller, [earlier, later, earlier]) == [later.id]

    controller.advance(start_time + 121)
    assert list_deleted_ids(controller, []) == [earlier.id]


@pytest.mark.parametrize("has_downloads", [True, False])
async def test_later_backups_do_not_hold_a_blob_that_was_released_before_them(
    api_cluster, has_downloads
):
    """7.342. The client of an earlier release cannot read the snapshot, and downloads nothing."""
    blob = api_cluster.store_blob(b"sum")
    controller = api_cluster.drivers[api_cluster.leader].controller
    deleted_ids = []
    for released_blobs in ([blob], [blob], []):  # An inventory reports the held blob again.
        controller.deletions.record_snapshot_request()
        if has_downloads:
            controller.deletions.record_download(controller.state.time)
        deleted_ids.append(list_deleted_ids(controller, released_blobs))
        controller.advance(controller.state.time + 100)
    assert deleted_ids == [[], [], [blob.id]]


@pytest.mark.parametrize("has_snapshot_time", [True, False])
async def test_download_holds_only_the_blobs_released_after_its_snapshot(
    api_cluster, has_snapshot_time
):
    earlier, later = api_cluster.store_blob(b"earlier"), api_cluster.store_blob(b"later")
    controller = api_cluster.drivers[api_cluster.leader].controller
    snapshot_time = controller.state.time + 60
    query = {"digest": later.digest, "size": later.size}
    if has_snapshot_time:
        query["snapshot_time"] = int(snapshot_time)
    assert (await api_cluster.call(routes.DOWNLOAD_BLOB, query, blob=later.id)).code == "ok"

    deleted_ids = list_deleted_ids(controller, [earlier])
    controller.advance(snapshot_time)
    deleted_ids += list_deleted_ids(controller, [later]) + list_deleted_ids(controller, [])

    assert deleted_ids == ([earlier.id] if has_snapshot_time else [])


@pytest.mark.parametrize("has_snapshot_time", [True, False])
async def test_slow_backup_keeps_its_blobs_beside_frequent_ones(api_cluster, has_snapshot_time):
    """This leader has not seen the slow backup's snapshot request, as after an election."""
    blob = api_cluster.store_blob(b"sum")
    controller = api_cluster.drivers[api_cluster.leader].controller
    snapshot_time = controller.state.time if has_snapshot_time else 0.0
    for released_blobs in ([blob], [], [], []):
        controller.deletions.record_download(snapshot_time)
        assert list_deleted_ids(controller, released_blobs) == []
        controller.advance(controller.state.time + 100)
        controller.deletions.record_snapshot_request()
        controller.deletions.record_download(controller.state.time)

    controller.advance(controller.state.time + 21)
    assert list_deleted_ids(controller, []) == [blob.id]


async def test_concurrent_download_does_not_bound_a_delayed_snapshot(api_cluster, monkeypatch):
    """Another backup downloads a blob while the leader waits for a paused follower (7.343)."""
    controller = api_cluster.drivers[api_cluster.leader].controller
    post_to_coordinator = LeaderForwarder.post_to_coordinator

    async def post_to_paused_follower(forwarder, name, path, *arguments):
        if path != REPLICA_PATH:
            return await post_to_coordinator(forwarder, name, path, *arguments)
        controller.deletions.record_download()
        raise TimeoutError

    monkeypatch.setattr(LeaderForwarder, "post_to_coordinator", post_to_paused_follower)
    assert (await api_cluster.call(routes.CREATE_SNAPSHOT, node=api_cluster.leader)).code == "ok"

    blob = create_blob(controller.state.get_time_after(ENCODING_TIMEOUT_SECONDS), "0" * 32, 1)
    assert list_deleted_ids(controller, [blob]) == []
