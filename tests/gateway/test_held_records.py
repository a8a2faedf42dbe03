"""A damaged record of a held update, or of a sum's members, is never read as another one."""

from unittest import mock

import msgspec
import pytest

from lomara.gateway.update_store import HeldUpdates, UpdateRecord
from lomara.transport.messages import Upload

RECORD = UpdateRecord(1, "a:1", Upload("ticket", 4, "0" * 32, 10, {"task": {"loss": 0.5}}), b"")


@pytest.mark.parametrize("suffix", [".json", ".members"])
def test_no_flipped_bit_changes_a_record(tmp_path, suffix):
    held = HeldUpdates(tmp_path)
    held.save_update(RECORD, mock.Mock(save=lambda path: path.write_bytes(b"data")))
    held.save_members("sum", ["a:1", "b:1"])
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    (record_path,) = tmp_path.glob(f"*{suffix}")

    for index in range(len(contents[record_path])):
        damaged = bytearray(contents[record_path])
        damaged[index] ^= 1
        for path, content in (contents | {record_path: damaged}).items():
            path.write_bytes(content)
        updates, groups = held.load()

        records = [record for record, _ in updates.values()]
        assert (records, groups) in (([], []), ([RECORD], [["a:1", "b:1"]]))


def test_record_of_an_earlier_release_has_no_checksum_and_is_read(tmp_path):
    (tmp_path / "a.json").write_bytes(msgspec.json.encode(RECORD))
    (tmp_path / "a.update").write_bytes(b"data")

    assert HeldUpdates(tmp_path).load()[0]["a:1"][0] == RECORD
