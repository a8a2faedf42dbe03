import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

import pytest
from support.gateways import Gateway, ScriptedBox

from lomara.client import Client
from lomara.deployment.local import LocalCluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with cluster.create_client() as operator:
        yield operator


@pytest.fixture
def start_gateway(cluster, client, tmp_path) -> Iterator[Callable[..., Gateway]]:
    with contextlib.ExitStack() as stack:

        def start(site: str, name: str = "", **policy: Any) -> Gateway:
            directory = tmp_path / (name or f"{site}-gateway")
            gateway = Gateway(cluster, client, directory, site, **policy)
            stack.callback(gateway.kill)
            gateway.start()
            return gateway

        yield start


@pytest.fixture
async def create_box(client, tmp_path) -> AsyncIterator[Callable[..., Any]]:
    """By default, the box has the dataset that is named like its site."""
    async with contextlib.AsyncExitStack() as stack:

        async def create(site: str, index: int, dataset: str = "") -> ScriptedBox:
            box = ScriptedBox(client, tmp_path / f"{site}-{index}", site, dataset or site)
            return await stack.enter_async_context(box)

        yield create
