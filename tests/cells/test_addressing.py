"""A coordinator serves no node that takes its port for another cell's."""

import asyncio

import pytest
from support.waiting import wait_until

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.discovery import LinkDialer, create_link_settings
from lomara.config import load_node_config
from lomara.deployment.local import LocalCluster
from lomara.protocol.link import LINK_PATH, LinkHello, WorkerInfo
from lomara.protocol.link_version import encode_hello

pytestmark = pytest.mark.slow


class RecordingDialer(LinkDialer):
    is_linked, refusal_count = False, 0

    def _encode_hello(self):
        return encode_hello(LinkHello(WorkerInfo("node0/9", "node0", "", "", "", 0), None, 0.0))

    async def _serve_link(self, socket, frame):
        self.is_linked = True

    def _record_refusal(self, address, headers):
        self.refusal_count += 1


async def test_worker_links_only_to_a_leader_of_its_own_cell(tmp_path):
    with LocalCluster.create(tmp_path / "cluster", coordinator_count=1, cell_count=2) as cluster:
        config = load_node_config(cluster.get_node_directory("node0"))
        root_settings = create_link_settings(config)
        for cell in (1, 0):
            settings = create_link_settings(config.select_cell(cell))
            settings = settings._replace(list_coordinators=root_settings.list_coordinators)
            dialer = RecordingDialer(settings, ResponsiveClock(), LINK_PATH)
            task = asyncio.create_task(dialer.run())
            await asyncio.to_thread(wait_until, lambda x=dialer: x.is_linked or x.refusal_count > 9)
            task.cancel()
            await asyncio.wait([task])

            assert dialer.is_linked == (cell == 0)
