"""A scripted worker that sends inline downloads and records inline uploads."""

import asyncio
from typing import Any

import msgspec
from support.scripted_worker import ScriptedWorker

from lomara.protocol.box import Welcome
from lomara.protocol.tensors import compute_digest
from lomara.transport.inline import (
    InlineDownload,
    InlineUpload,
    decode_inline_message,
    encode_inline_header,
)
from lomara.transport.messages import AnyRequest


class InlineWorker(ScriptedWorker):
    """It serves no channels, so its boxes need channels.MAX_CHANNEL_COUNT = 0."""

    def __init__(self) -> None:
        super().__init__()
        self.accepts_inline_uploads = True
        self.inline_uploads: list[tuple[InlineUpload, bytes]] = []
        self.bulk_requests: list[AnyRequest] = []
        self.may_serve_bulk = asyncio.Event()
        self.may_serve_bulk.set()

    async def send_welcome(self, revoked: tuple[str, ...] = ()) -> None:
        welcome = Welcome([*revoked], 1.0, 5.0, self.bulk_address, [self.control_address])
        welcome.is_multiplexed, welcome.accepts_inline_uploads = True, self.accepts_inline_uploads
        await self.send_message(welcome)

    async def send_body(self, lease: str, body: bytes) -> None:
        await self._socket.send_bytes(encode_inline_header(InlineDownload(lease)) + body)

    async def send_inline_grant(self, lease: str, **fields: Any) -> None:
        await self.send_grant(lease, inline_blobs=(compute_digest(self.model),), **fields)
        await self.send_body(lease, self.model)

    def _receive_binary(self, payload: bytes) -> None:
        header, body = decode_inline_message(payload, msgspec.json.Decoder(InlineUpload))
        self.inline_uploads.append((header, bytes(body)))

    async def _serve_bulk(self, connection, request: AnyRequest) -> None:
        self.bulk_requests.append(request)
        await self.may_serve_bulk.wait()
        await super()._serve_bulk(connection, request)
