"""The cluster directory keeps a restore's data/, which may be copied to a machine again."""

import shutil

import pytest
from msgspec.structs import replace
from support.restores import Deployment

from lomara.config import (
    BOOTSTRAP_FILE_NAME,
    DATA_DIRECTORY_NAME,
    NODE_FILE_NAME,
    NodeSettings,
    load_node_config,
)
from lomara.consensus.log import SEED_FILE_NAME
from lomara.core.commands import SetRevoked
from lomara.deployment.backup import restore_backup
from lomara.deployment.staged_data import install_staged_data
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import load_toml, save_toml
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore


def copy_restored_data(deployment: Deployment, name: str) -> set[str]:
    """Return the files that can begin a log after the node's start."""
    target = deployment.get_machine(name) / DATA_DIRECTORY_NAME
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(deployment.directory.get_node_directory(name) / DATA_DIRECTORY_NAME, target)
    install_staged_data(load_node_config(deployment.get_machine(name)))
    return {x for x in (SEED_FILE_NAME, BOOTSTRAP_FILE_NAME) if (target / x).exists()}


@pytest.fixture
def deployment(tmp_path):
    return Deployment(tmp_path)


async def test_node_discards_a_seed_whose_log_has_begun(deployment):
    await deployment.restore_backup(await deployment.create_backup())
    await deployment.execute(SetRevoked("user", "maya", True))

    assert copy_restored_data(deployment, "node0") == set()


async def test_node_keeps_the_seed_of_a_later_restore(deployment):
    backup = await deployment.create_backup()
    await deployment.restore_backup(backup)
    await deployment.execute(SetRevoked("user", "maya", True))
    for name in deployment.names:
        shutil.rmtree(deployment.directory.get_node_directory(name) / DATA_DIRECTORY_NAME)
    restore_backup(backup, deployment.directory, accept_lost_revocations=True)

    assert copy_restored_data(deployment, "node0") == {SEED_FILE_NAME, BOOTSTRAP_FILE_NAME}


async def test_used_seed_is_no_reason_to_empty_the_data_directory(deployment, tmp_path):
    await deployment.restore_backup(await deployment.create_backup())
    await deployment.execute(SetRevoked("user", "maya", True))
    path = deployment.get_machine("node0") / NODE_FILE_NAME
    save_toml(path, replace(load_toml(path, NodeSettings), data_directory=str(tmp_path / "disk")))
    BlobStore(tmp_path / "disk" / BLOB_DIRECTORY_NAME).get_path("1-live").touch()

    with pytest.raises(LomaraError, match="already used") as error:
        copy_restored_data(deployment, "node0")

    assert "Empty" not in error.value.message
