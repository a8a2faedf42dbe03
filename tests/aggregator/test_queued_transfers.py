"""A transfer that waits for admission is checked again when its box's access ends."""

import asyncio
from unittest import mock

import pytest

from lomara.aggregator.transfers import TransferService
from lomara.protocol.errors import LomaraError
from lomara.transport.messages import Upload


async def test_revocation_ends_a_transfer_that_waits_for_admission():
    context, uploads, connection = mock.Mock(is_stopping=False), mock.AsyncMock(), mock.Mock()
    admission = asyncio.Event()
    uploads.is_incomplete = lambda _: False
    context.load.wait_for_admission = lambda _: admission.wait()
    context.decode_ticket.return_value.lease = "box:1"
    context.access.identify_peer.return_value.is_gateway = False
    service = TransferService(context, uploads, mock.Mock(), mock.AsyncMock())
    transfer = asyncio.create_task(service.create_handler(connection)(Upload("", 1, "0" * 32, 1)))
    await asyncio.sleep(0)

    context.access.check_box.side_effect = LomaraError("forbidden", "revoked")
    service.abort_revoked_transfers()
    admission.set()

    with pytest.raises(LomaraError, match="revoked"):
        await transfer
    uploads.handle_upload.assert_not_called()
