"""Reads the states that earlier releases stored, and compares others with them."""

import tarfile
from functools import cache
from pathlib import Path

import msgspec

from lomara.leadership.format_headers import add_header
from lomara.leadership.formats import EarlierLog

FORMAT_3_ARCHIVE_PATH = Path(__file__).parents[1] / "compatibility/release-9d0441e/cluster.tar.xz"
# Default bounds, which were derived from the updates of the last round.
REMOVED_FIELDS = {("Job", "max_update_norm"), ("Round", "norms")}


def assert_contains(actual, expected):
    """A struct may have gained fields, and a positional record trailing ones."""
    if isinstance(actual, msgspec.Struct):
        if isinstance(expected, list):
            names = actual.__struct_fields__[: len(expected)]
            expected = dict(zip(names, expected, strict=True))
        for name, value in expected.items():
            if (type(actual).__name__, name) not in REMOVED_FIELDS:
                assert_contains(getattr(actual, name), value)
    elif isinstance(actual, dict):
        expected = {str(key): value for key, value in expected.items()}
        assert {str(key) for key in actual} == expected.keys()
        for key, value in actual.items():
            assert_contains(value, expected[str(key)])
    elif isinstance(actual, list | tuple):
        for item, expected_item in zip(actual, expected, strict=True):
            assert_contains(item, expected_item)
    else:
        assert actual == (set(expected) if isinstance(actual, set | frozenset) else expected)


def replay_earlier_log(snapshot=None, batches=()):
    log = EarlierLog()
    if snapshot:
        log.load_snapshot(snapshot)
    for batch in batches:
        log.replay_batch(batch)
    return log


def get_frozen_state(log):
    return log.replica.context.state


def encode_frozen_snapshot(state):
    """Return the snapshot that a replica of commit 9d0441e would save."""
    return add_header(3, msgspec.msgpack.encode((state, b"")))


@cache
def read_format_3_file(name):
    """Return a file of FORMAT_3_ARCHIVE_PATH, which record_cluster.py beside it describes."""
    with tarfile.open(FORMAT_3_ARCHIVE_PATH) as archive:
        return archive.extractfile(f"./{name}").read()


def replay_format_3_log():
    snapshot, batches, _ = msgspec.msgpack.decode(read_format_3_file("log.msgpack"))
    return replay_earlier_log(snapshot, batches)
