"""Real gateway processes, and boxes whose every step a test decides."""

import asyncio
import contextlib
import json
import os
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np
import tomli_w
from support.waiting import wait_until

from lomara.agent.connector import Connector
from lomara.agent.control import encode_message
from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import load_or_enrol
from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster
from lomara.protocol import box as messages
from lomara.protocol.tensors import compute_digest, encode_update, view_tensors
from lomara.runtime.children import start_child
from lomara.transport.box_client import CompletedUpload
from lomara.transport.messages import Upload

MODEL = {"weight": np.ones(300_000, np.float32), "count": np.array(5)}


class Gateway:
    def __init__(
        self, cluster: LocalCluster, client: Client, directory: Path, site: str, **policy: Any
    ) -> None:
        directory.mkdir()
        self.directory = directory
        self.name = directory.name
        self._client = client
        self._token = client.admin.create_site_token(site).token
        self._policy = {"base_port": cluster.ports.allocate_range(8), "state_directory": "state"}
        self._policy |= policy

    def start(self, *, is_disk_full: bool = False, **changes: Any) -> None:
        self._policy |= changes
        path = self.directory / "gateway.toml"
        path.write_text(tomli_w.dumps(self._policy))
        command = [sys.executable, "-m", "lomara", "gateway", str(path), "--name", self.name]
        if is_disk_full:
            command = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh", *command]
        with (self.directory / "gateway.log").open("ab") as log:
            self.process = start_child(
                [*command, "--token", self._token], stderr=log, start_new_session=True
            )
        wait_until(lambda: self.count_workers() == self._policy.get("worker_count", 1))

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def get_status(self) -> Any:
        return next((item for item in self._client.list_gateways() if item.name == self.name), None)

    def get_control_address(self) -> str:
        """Return host:port of the first worker."""
        return f"127.0.0.1:{self._policy['base_port']}"

    def count_workers(self) -> int:
        assert self.process.poll() in (None, -signal.SIGKILL), self.read_log()
        status = self.get_status()
        return status.worker_count if status else 0

    def count_held_updates(self) -> int:
        return len(list(self.directory.glob("state/held/*/*.json")))

    def read_log(self) -> str:
        return (self.directory / "gateway.log").read_text()

    def list_sent_sums(self) -> list[set[str]]:
        """Return the boxes in each sum that left, from the egress log."""
        records = self.read_egress_log()
        return [{lease.partition(":")[0] for lease in item["leases"]} for item in records]

    def read_egress_log(self) -> list[dict[str, Any]]:
        paths = self.directory.glob("state/egress-worker-*.jsonl")
        return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def submit_task(client: Client, name: str, model: Any = MODEL, **fields: Any) -> None:
    """The task's dataset has its name, so that the tests of one cluster do not share boxes."""
    defaults = {"dataset": name, "min_updates": 1, "max_versions": 1, "round_seconds": 600}
    # A lease as long as its round is granted at once, not paced over the round.
    defaults["train_seconds"] = 600
    spec = TaskSpec(name=name, tenant="tenant", trainer="trainer", **{**defaults, **fields})
    client.submit_task(spec, model)


class ScriptedBox:
    """Holds one lease. Use `async with`."""

    def __init__(self, client: Client, directory: Path, site: str, dataset: str) -> None:
        directory.mkdir()
        self.name = directory.name
        self._directory = directory
        self._site = site
        self._token = client.admin.create_site_token(site).token
        self._capacity = messages.Capacity(
            1, 4, 1000, 1000, (dataset,), ("trainer",), features=("quantized", "clipping")
        )

    async def __aenter__(self) -> "ScriptedBox":
        with contextlib.closing(EgressLog(self._directory / "egress.log")) as log:
            profile = await load_or_enrol(
                self._directory / "identity", self._token, "box", self.name, None, log
            )
        context = profile.credentials.create_client_context()
        self.connector = Connector(profile.coordinators, context)
        await self.connector.refresh_control_addresses()
        self.transfers = self.connector.create_transfer_client(1)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.transfers.close()
        if hasattr(self, "control"):
            self.control.socket.abort()
        await self.connector.__aexit__()

    async def connect(
        self,
        address: str | None = None,
        uploaded: tuple[str, ...] = (),
        running: tuple[str, ...] = (),
    ) -> None:
        """By default to the site's gateway."""
        while not (address or self.connector.gateways.get(self._site).control_addresses):
            await asyncio.sleep(0.2)  # The coordinator that answered may lag.
            await self.connector.refresh_control_addresses()
        address = address or self.connector.gateways.get(self._site).control_addresses[0]
        self.control = await self.connector.open_control_connection(address, 10)
        self.send(messages.Hello(1, self.name, self._site, self._capacity, [*running], [*uploaded]))
        self.control.start_heartbeats(1, 30)
        self.welcome = await self.receive(messages.Welcome)

    def send(self, message: messages.BoxMessage) -> None:
        self.control.socket.send_text(encode_message(message))

    async def receive(self, expected_type: Any) -> Any:
        async with asyncio.timeout(60):
            while not isinstance(message := await self.control.receive_message(), expected_type):
                pass
        return message

    async def start_lease(self) -> None:
        self.grant = await self.receive(messages.Grant)
        self.model = bytearray()
        await self.transfers.download(
            lambda: [self.grant.bulk_address], self.grant.ticket, self.model.extend
        )

    async def upload(
        self,
        step: float,
        sample_count: int = 10,
        loss: float = 1.0,
        address: str | None = None,
        count_step: int = 1,
    ) -> CompletedUpload:
        base = view_tensors(self.model)
        trained = {"weight": base["weight"] + np.float32(step), "count": base["count"] + count_step}
        body = encode_update(self.model, trained).data
        return await self.upload_body(body, sample_count, loss, address)

    async def upload_body(
        self,
        body: Any,
        sample_count: int = 10,
        loss: float | None = 1.0,
        address: str | None = None,
    ) -> CompletedUpload:
        scalars = {} if loss is None else {self.grant.members[0].task: {"loss": loss}}
        request = Upload(self.grant.ticket, len(body), compute_digest(body), sample_count, scalars)
        upload = await self.transfers.upload(
            lambda: [address or self.grant.bulk_address], request, [body]
        )
        self.send(messages.Release(self.grant.lease, "uploaded"))
        return upload
