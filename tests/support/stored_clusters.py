"""Moves the directories of a stored cluster, which have no credentials, into a new cluster."""

import shutil
from datetime import timedelta

import msgspec

from lomara.config import CLUSTER_FILE_NAME, NODE_FILE_NAME
from lomara.security.credentials import Credentials
from lomara.security.profile import PROFILE_FILE_NAME


def _copy_with_new_port(source_path, target_path, release_directory, cluster):
    old_config = msgspec.toml.decode((release_directory / "cluster/cluster.toml").read_bytes())
    old_port, port = old_config["nodes"][0]["base_port"], cluster.config.nodes[0].base_port
    text = source_path.read_text()
    for prefix in ("base_port = ", "127.0.0.1:"):
        text = text.replace(f"{prefix}{old_port}", f"{prefix}{port}")
    target_path.write_text(text)


def install_node_data(release_directory, cluster):
    source = release_directory / "cluster/nodes/node0"
    target = cluster.directory.get_node_directory("node0")
    shutil.rmtree(target / "data")
    shutil.move(source / "data", target / "data")
    for name in (CLUSTER_FILE_NAME, NODE_FILE_NAME):
        _copy_with_new_port(source / name, target / name, release_directory, cluster)


def issue_credentials(release_directory, cluster, state_directory_name, identity):
    directory = release_directory / state_directory_name / "identity"
    cluster.directory.issue_credentials(Credentials(directory), identity, timedelta(days=90))
    profile_path = directory / PROFILE_FILE_NAME
    _copy_with_new_port(profile_path, profile_path, release_directory, cluster)
