"""Which deletions a backup postpones (7.314)."""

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
