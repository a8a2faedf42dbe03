"""The outcome of a lease whose box vanishes during a second attempt at its upload."""

import pytest
from support.held_boxes import UPDATE, HeldHost
from support.scripted_worker import ScriptedWorker, wait_until

from lomara.agent.box import Box
from lomara.protocol.box import Capacity
from lomara.transport.messages import Continue, Upload


class DisconnectingWorker(ScriptedWorker):
    """Drops the first attempt after first_byte_count bytes, and stalls the second."""

    def __init__(self, first_byte_count):
        super().__init__()
        self.first_byte_count, self.attempt_count, self.box = first_byte_count, 0, None

    async def _serve_bulk(self, connection, request):
        self.attempt_count += isinstance(request, Upload)
        if self.attempt_count > 1:
            self.box.uplink.mbps = 1e-6
        if self.attempt_count != 1:
            return await super()._serve_bulk(connection, request)
        connection.send_header(Continue(0))
        await connection.receive_into(memoryview(bytearray(self.first_byte_count)))
        return connection.abort()


@pytest.mark.parametrize(
    ("first_byte_count", "expected_outcome"), [(len(UPDATE), "uploaded"), (1, "vanished")]
)
async def test_update_counts_as_uploaded_only_if_one_attempt_was_complete(
    first_byte_count, expected_outcome
):
    host = HeldHost()
    host.may_upload.set()
    async with (
        DisconnectingWorker(first_byte_count).serve() as worker,
        worker.create_connector() as connector,
    ):
        capacity = Capacity(1, 1.0, 2.0, 1000.0, ("data",), ("trainer",))
        box = worker.box = Box("box", "site", capacity, host, connector)
        async with worker.run_box(box):
            await worker.send_grant("box:1", uplink_mbps=1.0)
            await wait_until(lambda: any(pacer.is_recovering for pacer in box.uplink.pacers))

    assert host.outcomes == [expected_outcome]
