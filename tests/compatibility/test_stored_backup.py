"""A backup and the access records of commit 92ef98a give the state that it restored from them.

Commit d384105 has no access records. test_upgrade.py restores its backup.
"""

import json
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest
from support.stored_state import assert_contains

from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME
from lomara.deployment.backup import restore_backup
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.errors import LomaraError
from lomara.storage.blob_store import BlobStore

ARCHIVE_PATH = Path(__file__).with_name("release-92ef98a") / "backup.tar.xz"


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    directory = create_cluster(tmp_path / "cluster", plan_nodes())
    shutil.copy(tmp_path / "client-ca.crt", directory.client_authority_path)
    return directory


def test_backup_and_access_records_open_whole(directory, tmp_path):
    for name in ("node0", "node2"):
        with pytest.raises(LomaraError, match="a majority is needed"):
            restore_backup(tmp_path / "backup", directory)
        path = directory.get_node_directory(name) / ACCESS_RECORD_FILE_NAME
        shutil.copy(tmp_path / f"{name}.json", path)

    state = restore_backup(tmp_path / "backup", directory)

    expected = msgspec.msgpack.decode((tmp_path / "expected.msgpack").read_bytes())
    job = expected["jobs"]["xray"]
    # Log format 4 has none of these fields.
    del job["evaluation_count"], job["pending_split"], job["magnitudes"]
    del job["open_round"]["held_sums"], job["open_round"]["integer_changes"]
    assert_contains(state, expected)
    assert state.revoked["user"] == ["leaver", "maya"]
    assert len(state.blobs) == 2
    for blob in state.blobs.values():
        for name in blob.copies:
            store = BlobStore(directory.get_node_directory(name) / "data/blobs")
            assert len(store.read(blob.id, blob.digest)) == blob.size


def test_records_from_after_a_backward_clock_step_keep_their_restrictions(directory, tmp_path):
    for name in ("node0", "node1"):
        record = json.loads((tmp_path / f"{name}.json").read_bytes())
        record["wall_time"] -= 3600
        path = directory.get_node_directory(name) / ACCESS_RECORD_FILE_NAME
        path.write_text(json.dumps(record))

    state = restore_backup(tmp_path / "backup", directory)

    assert state.site_rules["south"].is_paused
    assert state.site_rules["north"].withdrawals == ("radiology/xray",)
    assert state.site_rules["north"].approvals.keys() == state.bundles.keys()
    assert [token.site for token in state.enrolment_tokens.values()] == ["south"]
