"""Which deletions a backup postpones (7.314)."""

import pytest

from lomara.coordinator.api.backup import ENCODING_TIMEOUT_SECONDS, REPLICA_PATH
from lomara.coordinator.api.forwarding import LeaderForwarder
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.342")
async def test_later_backups_do_not_hold_a_blob_that_was_released_before_them(api_cluster):
    blob = api_cluster.store_blob(b"sum")
    controller = api_cluster.drivers[api_cluster.leader].controller
    deleted_ids = []
    for released_blobs in ([blob], [], [], []):
        controller.deletions.record_snapshot_request()
        controller.deletions.record_download()
        controller.advance(controller.state.time + 100)
        deleted_ids += list_deleted_ids(controller, released_blobs)
    assert deleted_ids == [blob.id]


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
