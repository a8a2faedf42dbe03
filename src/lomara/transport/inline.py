"""A small download or update as one message of the control WebSocket. See docs/protocol.md.

Unlike a channel, it needs no request and no reply.
"""

import struct
from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import LeaseId
from lomara.transport.messages import Upload

MAX_MESSAGE_BYTES = 256 * 1024  # Of any message from a box, and of an inline download.
# The marker and the header's size. No JSON or channel message starts with this marker.
_PREFIX = struct.Struct("!BI")
_MARKER = 1

_Header = TypeVar("_Header")
_encode_json = msgspec.json.Encoder().encode


class InlineDownload(msgspec.Struct, tag_field="type", tag="inline_download", gc=False):
    """The body is the grant's inline_blobs, or empty if the worker cannot send them now."""

    lease: str


class InlineUpload(Upload, tag="inline_upload", kw_only=True):
    """The body is the whole update. Its answer comes on the same connection."""

    lease: LeaseId


def is_inline_message(payload: bytes) -> bool:
    return payload.startswith(b"\x01")


def encode_inline_header(header: InlineDownload | InlineUpload) -> bytes:
    """Return the bytes that precede the body in the message."""
    encoded = _encode_json(header)
    return _PREFIX.pack(_MARKER, len(encoded)) + encoded


def decode_inline_message(
    payload: bytes, decoder: msgspec.json.Decoder[_Header]
) -> tuple[_Header, memoryview]:
    """Return the header and the body, or raise LomaraError."""
    if len(payload) < _PREFIX.size:
        raise LomaraError("invalid", f"expected an inline prefix of {_PREFIX.size} bytes")
    _, header_size = _PREFIX.unpack_from(payload)
    content = memoryview(payload)[_PREFIX.size :]
    if header_size > len(content):
        message = f"an inline header of {header_size} bytes exceeds its message of {len(payload)}"
        raise LomaraError("invalid", message)
    try:
        return decoder.decode(content[:header_size]), content[header_size:]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise LomaraError("invalid", f"malformed inline header: {str(error)[:200]}") from None
