"""A node's files in memory, on a Python without os.memfd_create, such as conda-forge's."""

import os
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from lomara.config import UNSAVED_CLUSTER_VARIABLE, load_node_config
from lomara.consensus.revocations import RevocationList
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.node_list import NodeListWriter


def test_revocation_reaches_etcd_without_os_memfd_create(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr(os, "memfd_create", raising=False)
    monkeypatch.setenv(UNSAVED_CLUSTER_VARIABLE, os.devnull)  # Undoes the writer's assignment.
    node_directory = create_cluster(tmp_path, plan_nodes()).get_node_directory("node0")
    config = load_node_config(node_directory)

    NodeListWriter(config).publish_list(replace(config.cluster, revoked_node_serials=("ab",)))
    revocations = RevocationList(load_node_config(node_directory))
    revocations.update_entries()

    entries = x509.load_der_x509_crl(Path(revocations.path).read_bytes())
    assert [entry.serial_number for entry in entries] == [0xAB]
    assert not os.get_inheritable(revocations.descriptor)
