"""A box written from docs/protocol.md, which also repeats, abandons and damages its uploads."""

import asyncio
import contextlib
import json
import random
import time
from collections.abc import Callable
from functools import partial

import aiohttp
from safetensors.numpy import load

from independent import bulk_client
from independent.api_client import ApiClient, RetryableError
from independent.record import Json, Lease, Record, Update

BEHAVIOUR_WEIGHTS = {
    "normal": 60,
    "any_worker": 0,  # Ignores the grant's address, which spreads a round's sums over the nodes.
    "duplicate": 15,  # Uploads to two workers at once.
    "lost_answer": 10,  # Closes the connection after the last byte, and retries elsewhere.
    "early_resolve": 5,  # Races a `resolve` against the commit.
    "not_finite": 3,
    "no_samples": 3,
    "failed": 4,
    "interrupted": 0,  # Sends its update in parts, with pauses in which its worker may restart.
    "after_revoke": 0,  # Uploads a revoked lease's update all the same, seconds later.
}
REPEAT_PROBABILITY = 0.25
WELCOME_TIMEOUT_SECONDS = 5.0
FAULTY_BOX = "sim-1"  # Some of its updates are too large, in tasks that have no max_update_norm.
FAULTY_SCALE = 1e6
GATEWAY_PROBABILITY = 0.8
TRAINING_STEP_SECONDS = 0.1
INTERRUPTION_COUNT = 2
INTERRUPTION_SECONDS = (2.0, 14.0)
RESTART_TIMEOUT_SECONDS = 20.0  # Then an interrupted upload starts again at another worker.


class Box:
    def __init__(
        self,
        name: str,
        site: str,
        api: ApiClient,
        record: Record,
        bulk_addresses: set[str],
        behaviour_weights: dict[str, int],
        seed: int,
    ) -> None:
        """`bulk_addresses` is shared by a site's boxes, which add each address that they learn."""
        self.name = name
        self._site = site
        self._api = api
        self._record = record
        self._bulk_addresses = bulk_addresses
        self._behaviour_weights = behaviour_weights
        self._random = random.Random(f"{seed}-{name}")
        self._outbox: asyncio.Queue[Json] = asyncio.Queue()
        self._running: dict[str, asyncio.Task[None]] = {}
        self._uploaded: set[str] = set()
        self._revoked: set[str] = set()
        self._control_addresses: list[str] = []
        self._gateway_addresses: set[str] = set()
        self._home_address = ""
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        async with self._tasks:
            endpoints = await self._api.get_json("/v1/endpoints")
            self._control_addresses = endpoints["control_addresses"]
            if gateways := endpoints.get("gateways", {}).get(self._site):
                self._api.tls.load_verify_locations(cadata=endpoints["gateway_authority"])
                self._gateway_addresses.update(gateways["control_addresses"])
            while True:
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    await self._run_connection(self._choose_control_address())
                await asyncio.sleep(self._random.uniform(0.05, 0.4))

    def _choose_control_address(self) -> str:
        if self._gateway_addresses and (
            self._record.min_sum_sizes[self._site] > 1
            or self._random.random() < GATEWAY_PROBABILITY
        ):
            return self._random.choice(sorted(self._gateway_addresses))
        return self._random.choice(self._control_addresses)

    async def _run_connection(self, address: str) -> None:
        host, port, server_name = bulk_client.parse_address(address)
        async with asyncio.timeout(WELCOME_TIMEOUT_SECONDS) as timeout:
            connection = self._api.session.ws_connect(
                f"wss://{host}:{port}/v1/control",
                server_hostname=server_name,
                ssl=self._api.tls,
                timeout=aiohttp.ClientWSTimeout(ws_close=0.1),
            )
            async with connection as socket:
                self._outbox = asyncio.Queue()  # The hello replaces every unsent release.
                await socket.send_json(self._create_hello())
                silence_seconds, sender = WELCOME_TIMEOUT_SECONDS, None
                try:
                    async for frame in socket:
                        if frame.type != aiohttp.WSMsgType.TEXT:
                            break
                        message = json.loads(frame.data)
                        if message["type"] == "welcome":
                            interval = message["heartbeat_seconds"]
                            silence_seconds = 4 * interval
                            sender = asyncio.create_task(self._send_messages(socket, interval))
                        timeout.reschedule(asyncio.get_running_loop().time() + silence_seconds)
                        self._handle_message(message)
                finally:
                    if sender:
                        sender.cancel()
                if socket.close_code == aiohttp.WSCloseCode.POLICY_VIOLATION:
                    self._record.protocol_errors.append(f"{address} refused {self.name}")

    def _create_hello(self) -> Json:
        return {
            "type": "hello",
            "protocol_version": 1,
            "box": self.name,
            "site": self._site,
            "capacity": self._record.capacity,
            "running": list(self._running),
            "uploaded": list(self._uploaded),
        }

    async def _send_messages(
        self, socket: aiohttp.ClientWebSocketResponse, heartbeat_seconds: float
    ) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(heartbeat_seconds):
                        while True:
                            await socket.send_json(await self._outbox.get())
                await socket.send_json({"type": "heartbeat"})

    def _handle_message(self, message: Json) -> None:
        match message["type"]:
            case "welcome":
                self._home_address = message["bulk_address"]
                self._bulk_addresses.add(self._home_address)
                addresses = {*self._control_addresses, *message["control_addresses"]}
                self._control_addresses = sorted(addresses)
                for lease_id in message["revoked"]:
                    self._stop_lease(lease_id)
            case "grant":
                self._start_lease(message)
            case "set_slices":
                self._set_slices(message["slices"])
            case "revoke":
                self._stop_lease(message["lease"])
            case "receipt" | "rejection":
                self._record_answer(message)
            case "no_answer" if message.get("is_forgotten"):
                self._record.leases[message["lease"]].is_forgotten = True
                self._uploaded.discard(message["lease"])

    def _start_lease(self, grant: Json) -> None:
        """Accept even a grant beyond the capacity: the checker reports it."""
        lease_id = grant["lease"]
        self._set_slices(grant.get("slices") or {})
        if seen := self._record.leases.get(lease_id):
            keys = ("members", "model_digest", "task_ids", "history_id")
            if any(seen.grant[key] != grant[key] for key in keys):
                self._record.protocol_errors.append(f"lease ID {lease_id} was reused")
        elif lease_id not in self._revoked:
            lease = Lease(
                self.name, self._site, grant, time.monotonic(), self._record.deleted_tasks
            )
            self._record.leases[lease_id] = lease
            self._running[lease_id] = self._tasks.create_task(self._run_lease(lease))

    def _set_slices(self, slices: dict[str, float]) -> None:
        now = time.monotonic()
        for lease_id, mbps in slices.items():
            if lease_id in self._running:
                lease = self._record.leases[lease_id]
                if mbps != lease.get_uplink_mbps():
                    lease.slices.append((now, mbps))
            elif not mbps and lease_id not in self._record.leases:
                self._stop_lease(lease_id)

    def _stop_lease(self, lease_id: str) -> None:
        self._revoked.add(lease_id)
        if task := self._running.get(lease_id):
            task.cancel()
            self._release_lease(self._record.leases[lease_id], "revoked")
        elif lease_id not in self._record.leases:
            self._outbox.put_nowait({"type": "release", "lease": lease_id, "outcome": "revoked"})

    def _release_lease(self, lease: Lease, outcome: str) -> None:
        lease_id = lease.grant["lease"]
        if self._running.pop(lease_id, None):
            lease.end_time, lease.outcome = time.monotonic(), outcome
            self._outbox.put_nowait({"type": "release", "lease": lease_id, "outcome": outcome})
            if outcome == "uploaded" and not lease.answers:
                self._uploaded.add(lease_id)

    def _record_answer(self, message: Json) -> None:
        answer = "receipt" if message["type"] == "receipt" else message["code"]
        self._record.leases[message["lease"]].answers.append((time.monotonic(), answer))
        self._uploaded.discard(message["lease"])

    async def _run_lease(self, lease: Lease) -> None:
        weights = self._behaviour_weights
        (behaviour,) = self._random.choices(list(weights), list(weights.values()))
        try:
            async with asyncio.timeout(lease.grant["timeout_seconds"]):
                model = await self._download_model(lease)
                if behaviour == "after_revoke":
                    self._tasks.create_task(self._upload_after_revoke(lease, model))
                await _train(lease, lease.grant["train_seconds"] * self._random.uniform(0.7, 1.3))
                if behaviour == "failed":
                    self._release_lease(lease, "failed")
                    return
                self._create_update(lease, model, behaviour)
                await self._deliver_update(lease, behaviour)
        except TimeoutError:
            self._release_lease(lease, "expired")
        self._release_lease(lease, "uploaded" if lease.answers else "failed")
        if lease.update and not lease.answers:
            await self.resolve_lease(lease)
        if lease.update and self._random.random() < REPEAT_PROBABILITY:
            # Usually after the publication. Other bytes must not replace the first ones.
            await asyncio.sleep(self._random.uniform(0, 4))
            update = self._random.choice([lease.update, self._create_delta(lease, model)])
            await self._upload_once(lease, self._choose_any_address(), update)

    async def _upload_after_revoke(self, lease: Lease, model: bytes) -> None:
        while not lease.outcome:
            await asyncio.sleep(TRAINING_STEP_SECONDS)
        if lease.outcome == "revoked" and not lease.update:
            await asyncio.sleep(self._random.uniform(0, 4))
            self._create_update(lease, model, "normal")
            await self._upload_once(lease, self._choose_any_address(), lease.update)

    def _choose_any_address(self) -> str:
        return self._random.choice(sorted(self._bulk_addresses))

    async def _download_model(self, lease: Lease) -> bytes:
        address = lease.grant["bulk_address"]
        while True:
            try:
                ticket = lease.grant["ticket"]
                model = await bulk_client.download_model(self._api.tls, address, ticket)
            except RetryableError:
                address = self._home_address
                await asyncio.sleep(0.2)
            else:
                lease.download_digest = bulk_client.compute_digest(model)
                return model

    def _create_delta(self, lease: Lease, model: bytes) -> Update:
        tensor_types = {name: (tensor.shape, tensor.dtype) for name, tensor in load(model).items()}
        update = Update(
            tensor_types, self._random.getrandbits(64), encoding=lease.grant["encoding"]
        )
        if privacy := lease.grant.get("privacy"):
            update.is_private, update.scale = True, 0.9 * privacy["clip_norm"]
        return update

    def _create_update(self, lease: Lease, model: bytes, behaviour: str) -> None:
        update = lease.update = self._create_delta(lease, model)
        update.is_finite = behaviour != "not_finite"
        lease.is_valid = behaviour not in ("not_finite", "no_samples")
        if behaviour == "no_samples":
            lease.sample_count = 0
        elif update.is_private:
            lease.sample_count = 1
        elif "max_update_norm" in self._record.specs[lease.tasks[0]]:
            lease.sample_count = self._random.randint(20, 150)
        else:  # Hospitals differ this much, and the default bounds must change none of it.
            lease.sample_count = round(10 ** random.Random(self.name).uniform(1.3, 6))
            lease.is_faulty = self.name == FAULTY_BOX and self._random.random() < 0.5
            lease.is_valid = lease.is_valid and not lease.is_faulty
            update.scale = FAULTY_SCALE if lease.is_faulty else self._random.uniform(0.5, 3)

    async def _deliver_update(self, lease: Lease, behaviour: str) -> None:
        address, lease_id = lease.grant["bulk_address"], lease.grant["lease"]
        if behaviour == "any_worker":
            address = self._choose_any_address()
        elif behaviour == "interrupted":
            await self._upload_in_parts(lease, address)
        elif behaviour == "duplicate":
            addresses = (address, self._choose_any_address())
            await asyncio.gather(*(self._upload_once(lease, a, lease.update) for a in addresses))
        elif behaviour in ("lost_answer", "early_resolve"):
            await self._upload_once(lease, address, lease.update, wait_for_answer=False)
            if behaviour == "early_resolve":
                await asyncio.sleep(self._random.uniform(0, 0.3))
                self._release_lease(lease, "uploaded")
                return
            address = self._choose_any_address()
        while lease_id in self._running and not lease.answers:
            await self._upload_once(lease, address, lease.update)
            if lease_id in self._running and not lease.answers:
                address = self._home_address
                await asyncio.sleep(0.2)
        if not lease.answers:
            with contextlib.suppress(RetryableError):
                ticket = lease.grant["ticket"]
                self._record_answer(await bulk_client.query_answer(self._api.tls, address, ticket))

    async def _upload_in_parts(self, lease: Lease, address: str) -> None:
        size = len(await asyncio.to_thread(lease.update.generate_bytes))
        end_offsets = sorted(self._random.sample(range(size), INTERRUPTION_COUNT))
        send_times: list[float] = []

        def choose_end_offset(offset: int) -> int | None:
            if send_times:
                lease.resumptions.append((send_times[-1], time.monotonic(), offset))
            send_times.append(time.monotonic())
            return end_offsets.pop(0) if end_offsets else None

        timeout_time = time.monotonic() + RESTART_TIMEOUT_SECONDS
        while not (lease.outcome or lease.answers) and time.monotonic() < timeout_time:
            part_count = len(end_offsets)
            await self._upload_once(lease, address, lease.update, on_continue=choose_end_offset)
            if len(end_offsets) < part_count:
                await asyncio.sleep(self._random.uniform(*INTERRUPTION_SECONDS))
                timeout_time = time.monotonic() + RESTART_TIMEOUT_SECONDS
            elif not lease.answers:
                await asyncio.sleep(0.2)

    async def _upload_once(
        self,
        lease: Lease,
        address: str,
        update: Update,
        *,
        wait_for_answer: bool = True,
        on_continue: Callable[[int], int | None] = lambda offset: None,
    ) -> None:
        release = partial(self._release_lease, lease, "uploaded")
        with contextlib.suppress(RetryableError):
            answer = await bulk_client.upload_update(
                self._api.tls,
                address,
                lease.grant["ticket"],
                await asyncio.to_thread(update.generate_bytes),
                lease.sample_count,
                release if wait_for_answer else _drop_connection,
                on_continue,
            )
            self._record_answer(answer)

    async def resolve_lease(self, lease: Lease) -> None:
        """Return once a `resolve` is answered."""
        answer_count, retry_time = len(lease.answers), 0.0
        while len(lease.answers) == answer_count and not lease.is_forgotten:
            if time.monotonic() > retry_time:
                self._outbox.put_nowait({"type": "resolve", "lease": lease.grant["lease"]})
                retry_time = time.monotonic() + 1
            await asyncio.sleep(0.1)


async def _train(lease: Lease, seconds: float) -> None:
    """Return after `seconds` that the lease is not suspended."""
    while seconds > 0 or not lease.get_uplink_mbps():
        start_time = time.monotonic()
        is_running = lease.get_uplink_mbps() > 0
        await asyncio.sleep(min(seconds if seconds > 0 else 1, TRAINING_STEP_SECONDS))
        seconds -= is_running * (time.monotonic() - start_time)


def _drop_connection() -> None:
    raise ConnectionAbortedError("the box drops the connection before the answer")
