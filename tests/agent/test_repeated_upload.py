"""The outcome of a lease whose box vanishes during a second attempt at its upload."""

import contextlib

import pytest
from support.held_boxes import UPDATE, HeldHost
from support.scripted_worker import ScriptedWorker, wait_until

from lomara.agent.box import Box
from lomara.protocol.box import Capacity
from lomara.protocol.tensors import compute_digest
from lomara.transport.box_client import BoxTransferClient, UploadOrphanedError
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


@pytest.mark.parametrize("is_complete", [True, False])
async def test_exclusive_upload_moves_to_another_worker_only_before_its_last_byte(is_complete):
    request = Upload("box:1", len(UPDATE), compute_digest(UPDATE), 1)
    async with (
        DisconnectingWorker(len(UPDATE)).serve() as first,
        ScriptedWorker().serve() as second,
    ):

        def get_addresses():
            return [(second if first.attempt_count else first).bulk_address]

        async def pace(size):
            if not (is_complete or second.received_bytes):
                raise ConnectionResetError
            return size

        with (
            contextlib.closing(BoxTransferClient(None)) as client,
            pytest.raises(UploadOrphanedError) if is_complete else contextlib.nullcontext(),
        ):
            await client.upload(get_addresses, request, [UPDATE], pace, is_exclusive=True)

    assert bool(second.uploads) != is_complete
