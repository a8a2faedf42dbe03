"""Links that delay every byte, as saturated ones do, and lose none."""

import asyncio
import time

import pytest

pytestmark = pytest.mark.slow


class LeaderChangedError(Exception):
    pass


def test_equal_queues_on_all_links_start_no_election(start_cluster):
    injector = start_cluster(partitionable=True)
    status = asyncio.run(injector.wait_for_leader())
    for _ in range(20):
        for node in status.nodes:
            asyncio.run(injector.start_fault("partition", [node.name]))
        time.sleep(1.5)
        for node in status.nodes:
            injector.end_fault("partition", [node.name])

        if asyncio.run(injector.wait_for_leader()).epoch != status.epoch:
            raise LeaderChangedError
