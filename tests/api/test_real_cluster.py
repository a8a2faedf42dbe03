"""Forwarding and transfers on real coordinators, etcd members and aggregator workers."""

import pytest

from lomara.client import Client
from lomara.protocol.errors import LomaraError
from lomara.testing.api_cluster import create_model, create_spec


def test_follower_serves_through_a_paused_leader_and_refuses_without_a_quorum(start_cluster):
    cluster = start_cluster().cluster
    leader = cluster.get_status().leader
    follower, other = [node for node in cluster.config.nodes if node.name != leader]
    profile, addresses = cluster.directory.operator_directory, [follower.get_public_address(0)]
    model = create_model(element_count=2_000_000)
    with Client(profile, coordinators=addresses) as client:
        client.submit_task(create_spec(), model)
        cluster.pause_node(leader)
        client.pause_task("xray")
        assert client.pull_model("xray").content == model
        assert [entry.action for entry in client.admin.get_audit_log()].count("pause_task") == 1
        roles = {node.name: node.role for node in client.get_status().nodes}
        assert roles[leader] == "unreachable"

    cluster.kill_nodes([leader, other.name])
    with Client(profile, coordinators=addresses, retry_seconds=0) as client:
        with pytest.raises(LomaraError) as failure:
            client.get_version("xray")
        assert failure.value.code == "no_quorum"
        status = client.get_status()
        assert (status.leader, status.task_count) == (None, 1)
        assert other.name in status.advice[0]
