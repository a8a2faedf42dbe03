"""The part of the protobuf wire format that etcd's files use."""

from collections.abc import Mapping


def parse_message(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """Return the varint fields and the length-delimited fields, by number. Raises ValueError."""
    integers, strings = {}, {}
    offset = 0
    while offset < len(message):
        if (tag := message[offset]) < 0x80:  # A restart parses a million fields.
            offset += 1
        else:
            tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if tag & 7 == 0:
            integers[tag >> 3] = value
        elif tag & 7 == 2 and offset + value <= len(message):
            strings[tag >> 3] = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"invalid protobuf field with {tag=} at {offset=}")
    return integers, strings


def encode_message(fields: Mapping[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(number << 3) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | 2) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    for byte in message[offset : offset + 10]:
        offset += 1
        if byte < 0x80:
            return value | byte << shift, offset
        value |= (byte & 0x7F) << shift
        shift += 7
    raise ValueError(f"unterminated protobuf varint before {offset=}")


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
