import gc
import weakref

import uvloop

from lomara.transport.server import send_pending_frames


class Connection:
    pass


async def is_connection_freed() -> bool:
    connection = Connection()
    reference = weakref.ref(connection)
    with send_pending_frames(connection):
        pass
    del connection
    return reference() is None


def test_connection_is_freed_without_a_garbage_collection() -> None:
    gc.disable()
    try:
        assert uvloop.run(is_connection_freed())
    finally:
        gc.enable()
