"""The entropy coder of `quantized` streams and patches: Zstandard frames without a magic number.

Its Huffman decoder is five times as fast as zlib's. See journal/update-codec.md.
"""

import threading
from collections.abc import Sequence

import zstandard

from lomara.protocol.errors import LomaraError

MAX_WINDOW_BYTES = 1 << 21  # The size of the largest chunk.
_FORMAT = zstandard.FORMAT_ZSTD1_MAGICLESS
_EMPTY_BLOCK = bytes(3)
# A chance match costs more bits and time than its bytes do, so only long, near ones are sought.
_PARAMETERS = zstandard.ZstdCompressionParameters(
    format=_FORMAT,
    strategy=zstandard.STRATEGY_FAST,
    window_log=17,
    hash_log=6,
    min_match=7,
    write_content_size=True,
)
# For data that repeats whole rows. With few distinct bytes, a lower level can miss that period.
_PATTERN_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(
    13, source_size=1 << 18, format=_FORMAT, window_log=18, write_content_size=True
)


class _Contexts(threading.local):
    """A context takes as long to create as a chunk to decode, and is not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_PARAMETERS)
        self.pattern_compressor = zstandard.ZstdCompressor(compression_params=_PATTERN_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor(
            max_window_size=MAX_WINDOW_BYTES, format=_FORMAT
        )


_contexts = _Contexts()


def create_stream_error(reason: str) -> LomaraError:
    return LomaraError("invalid", f"malformed quantized data: {reason}")


def compress_sections(sections: Sequence[bytes], min_size: int = 0) -> bytes:
    """Return one frame of at least min_size bytes, in which each section has its own Huffman code.

    At least one section is not empty.
    """
    stream = _contexts.compressor.compressobj(sum(map(len, sections)))
    *earlier, last = filter(None, sections)
    parts = [stream.compress(x) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) for x in earlier]
    frame = b"".join([*parts, stream.compress(last), stream.flush()])
    if len(frame) >= min_size:
        return frame
    magic = zstandard.FRAME_HEADER
    header_size = zstandard.frame_header_size(magic + frame) - len(magic)
    padding = _EMPTY_BLOCK * -((len(frame) - min_size) // len(_EMPTY_BLOCK))
    return frame[:header_size] + padding + frame[header_size:]


def compress_pattern(data: bytes) -> bytes:
    """Return one frame of `data`, which is not empty, with its repetitions as matches."""
    return _contexts.pattern_compressor.compress(data)


def decompress_frame(frame: memoryview, max_size: int) -> bytes:
    """Decompress exactly one frame. Its size is checked before any memory is allocated."""
    try:
        size = zstandard.get_frame_parameters(frame, _FORMAT).content_size
        if size in (0, zstandard.CONTENTSIZE_UNKNOWN):
            raise create_stream_error("a Zstandard frame is empty or lacks its content size")
        if size > max_size:
            raise create_stream_error(f"a Zstandard frame expands to over {max_size} bytes")
        return _contexts.decompressor.decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError:
        raise create_stream_error("a Zstandard frame is damaged or has the wrong size") from None
