"""A client and enrolment tokens for tests of real agents."""

from collections.abc import Iterator
from functools import partial

import pytest
from support import waiting

from lomara.client import Client
from lomara.deployment.local import LocalCluster

TIMEOUT_SECONDS = 120
wait_until = partial(waiting.wait_until, timeout=TIMEOUT_SECONDS, interval=0.05)


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with cluster.create_client() as operator:
        yield operator
        for task in operator.list_tasks():
            if task.status == "running":
                operator.cancel_task(task.name)


def create_token(client: Client) -> str:
    return client.admin.create_site_token("hospital").token
