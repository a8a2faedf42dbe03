"""Reads a TensorBoard event file."""

import struct

from tensorboardX.proto.event_pb2 import Event


def read_events(path):
    content = path.read_bytes()
    while content:
        (size,) = struct.unpack_from("<Q", content)
        yield Event.FromString(content[12 : 12 + size])
        content = content[16 + size :]
