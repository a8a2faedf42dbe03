"""Node faults on a cluster that is training."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import pytest
from support.training import TASK_NAME, run_training, wait_for_new_version
from support.waiting import wait_until

from lomara.client import Client
from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.messages import MemberStatus
from lomara.protocol.errors import LomaraError
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import WorkloadEvent
from lomara.verification.history import Event, FaultEnd, FaultStart

pytestmark = pytest.mark.slow

StartCluster = Callable[..., FaultInjector]


def test_cut_off_leader_refuses_reads_while_the_majority_publishes(
    start_cluster: StartCluster,
) -> None:
    injector = start_cluster(partitionable=True)
    cluster = injector.cluster
    with run_training(cluster):
        for direction in ("both", "outbound", "inbound"):
            (leader,) = nodes = asyncio.run(injector.select_nodes("leader"))
            address = cluster.config.get_node(leader).get_public_address(COORDINATOR_PORT)
            asyncio.run(injector.start_fault("partition", nodes, direction=direction))
            profile = cluster.directory.operator_directory
            with Client(profile, coordinators=[address], retry_seconds=0) as client:
                with pytest.raises(LomaraError) as caught:
                    client.get_version(TASK_NAME)
                assert caught.value.code == "no_quorum"
                latest_number = max(wait_for_new_version(cluster))
                assert client.get_status().leader is None

                injector.end_fault("partition", nodes)
                wait_until(lambda: client.get_status().leader)
            with Client(profile, coordinators=[address]) as client:
                assert client.get_version(TASK_NAME).number >= latest_number
            cluster.wait_until_ready()


async def transfer_etcd_leadership(node: NodeConfig) -> None:
    async with create_etcd_client(node) as client:
        own_url, *other_urls = client.list_endpoints()
        status = await client.call(own_url, "maintenance/status", {}, MemberStatus, 5.0)
        request = {"targetID": status.header.member_id}
        for url in other_urls:
            with contextlib.suppress(EtcdError):  # Every member but the leader refuses.
                await client.call(url, "maintenance/transfer-leadership", request, dict, 5.0)


def test_leader_of_etcd_that_can_only_receive_refuses_reads(start_cluster: StartCluster) -> None:
    """Its member learns of the next Raft leader, which sends it no entries."""
    injector = start_cluster(partitionable=True)
    cluster = injector.cluster
    with run_training(cluster):
        (leader,) = nodes = asyncio.run(injector.select_nodes("leader"))
        asyncio.run(transfer_etcd_leadership(cluster._load_node_config(leader)))
        asyncio.run(injector.start_fault("partition", nodes, direction="outbound"))
        address = cluster.config.get_node(leader).get_public_address(COORDINATOR_PORT)
        profile = cluster.directory.operator_directory
        with Client(profile, coordinators=[address], retry_seconds=0) as client:
            with pytest.raises(LomaraError) as caught:
                client.get_version(TASK_NAME)
            assert caught.value.code == "no_quorum"
        injector.end_fault("partition", nodes)


def test_worker_that_can_only_send_loses_its_session(start_cluster: StartCluster) -> None:
    injector = start_cluster(partitionable=True, aggregator_count=4)

    def has_session() -> bool:
        return any(worker.node == "node3" for worker in injector.cluster.get_status().workers)

    assert has_session()
    asyncio.run(injector.start_fault("partition", ["node3"], direction="inbound"))
    wait_until(lambda: not has_session())
    injector.end_fault("partition", ["node3"])
    wait_until(has_session)


def test_versions_survive_each_workload_fault(start_cluster: StartCluster) -> None:
    injector = start_cluster()
    cluster = injector.cluster
    events = [
        WorkloadEvent(0, "pause", "leader", duration_seconds=2),
        WorkloadEvent(0, "kill", "minority", duration_seconds=0),
        WorkloadEvent(1, "rollback", "follower", duration_seconds=0, age_seconds=1),
        WorkloadEvent(0, "wipe", "aggregator", duration_seconds=0),
    ]
    with run_training(cluster):
        digests = wait_for_new_version(cluster)
        for event in events:
            history: list[Event] = []
            asyncio.run(injector.run_events([event], WorkloadClock(time.time(), 1), history.append))
            assert [type(line) for line in history] == [FaultStart, FaultEnd]
            assert len(history[0].nodes) == 1
            cluster.wait_until_ready()
            previous_digests, digests = digests, wait_for_new_version(cluster)
            assert previous_digests.items() <= digests.items()
            wait_until(lambda: cluster.get_status().under_replicated_blob_count == 0)
    with cluster.create_client() as client:
        assert client.pull_model(TASK_NAME, max(digests)).digest == digests[max(digests)]
