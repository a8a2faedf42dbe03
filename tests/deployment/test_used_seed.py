"""The cluster directory keeps a restore's data/, which may be copied to a machine again."""

import shutil

import pytest
from support.restores import Deployment

from lomara.config import BOOTSTRAP_FILE_NAME, DATA_DIRECTORY_NAME, load_node_config
from lomara.consensus.log import SEED_FILE_NAME
from lomara.core.commands import SetRevoked
from lomara.deployment.backup import restore_backup
from lomara.deployment.staged_data import install_staged_data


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
