"""A backup has every cell that its root names."""

from unittest import mock

import msgspec
import pytest

from lomara.consensus.cuts import CUT_PREFIX, LogContent, LogCut
from lomara.core.cells.membership import add_cell
from lomara.core.state import ClusterState
from lomara.deployment.backup import create_backup
from lomara.deployment.backup_snapshots import read_snapshots, write_snapshots
from lomara.leadership.formats import encode_snapshot
from lomara.protocol.errors import LomaraError


def encode_root(cell_count, active_cells=()):
    state = ClusterState(copy_count=2, active_cells=active_cells)
    for cell in range(1, cell_count):
        add_cell(state, cell)
    return encode_snapshot(state, b"")


def encode_cut(root, cell_count):
    logs = [LogContent(root, [])] + [LogContent(None, [])] * (cell_count - 1)
    return CUT_PREFIX + msgspec.msgpack.encode(LogCut(1.0, logs))


def test_backup_that_overlaps_the_addition_of_cells_takes_another_snapshot(tmp_path):
    client = mock.Mock()
    responses = [encode_root(2), encode_cut(encode_root(3), 2), encode_cut(encode_root(3), 3)]
    client.session.send.side_effect = responses
    create_backup(client, tmp_path)
    assert [state.cell for state, _ in read_snapshots(tmp_path)] == [0, 1, 2]


def test_earlier_backup_without_a_cell_is_read_only_if_that_had_no_site(tmp_path):
    write_snapshots(tmp_path, [encode_root(2)])
    ((root, _),) = read_snapshots(tmp_path)
    assert root.peers == {}

    write_snapshots(tmp_path, [encode_root(2, active_cells=(1,))])
    with pytest.raises(LomaraError, match="it lacks cell 1"):
        read_snapshots(tmp_path)
