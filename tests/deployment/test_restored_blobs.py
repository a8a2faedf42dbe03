"""7.266: a node that is replaced after a restore starts with its copies of the blobs."""

import pytest
from msgspec.structs import replace
from support.restores import Deployment

from lomara.config import DATA_DIRECTORY_NAME, NODE_FILE_NAME, load_node_config
from lomara.deployment.staged_data import cancel_bootstrap, install_staged_data
from lomara.runtime.toml import save_toml


@pytest.mark.parametrize("data_directory", [DATA_DIRECTORY_NAME, "disk"])
async def test_replaced_node_keeps_its_restored_blobs(tmp_path, data_directory):
    deployment = Deployment(tmp_path)
    deployment.stage_backup(await deployment.create_backup())
    directory = deployment.directory.get_node_directory("node1")
    (directory / DATA_DIRECTORY_NAME / "blobs" / "1-a").write_bytes(b"model")
    settings = replace(load_node_config(directory).settings, data_directory=data_directory)
    save_toml(directory / NODE_FILE_NAME, settings)

    cancel_bootstrap(directory)
    install_staged_data(load_node_config(directory))

    assert list(directory.glob("*/blobs/*")) == [directory / data_directory / "blobs" / "1-a"]
