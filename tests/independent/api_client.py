"""An HTTP client written from docs/api.md and the OpenAPI document."""

import asyncio
import json
import random
import ssl
import time
import tomllib
import uuid
from pathlib import Path

import aiohttp

from independent.record import Json

RETRYABLE_STATUSES = (429, 502, 503)
RETRY_TIMEOUT_SECONDS = 90.0


class RetryableError(Exception):
    """The request may succeed later or on another node."""


class ApiClient:
    def __init__(self, session: aiohttp.ClientSession, profile_directory: Path) -> None:
        self.session = session
        self.tls = ssl.create_default_context(cafile=profile_directory / "ca.crt")
        self.tls.load_cert_chain(
            profile_directory / "identity.crt", profile_directory / "identity.key"
        )
        profile = tomllib.loads((profile_directory / "profile.toml").read_text())
        self.addresses: list[str] = profile["coordinators"]

    async def request_once(
        self, address: str, method: str, path: str, body: bytes | None = None, key: str = ""
    ) -> bytes:
        try:
            async with self.session.request(
                method,
                f"https://{address}{path}",
                data=body,
                headers={"Idempotency-Key": key} if key else {},
                ssl=self.tls,
                timeout=aiohttp.ClientTimeout(total=12),
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise RetryableError(repr(error)) from error
        if response.status in RETRYABLE_STATUSES:
            raise RetryableError(content.decode())
        assert response.ok, f"{method} {path}: {response.status} {content.decode()}"
        return content

    async def request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        key = "" if method == "GET" else uuid.uuid4().hex
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                address = random.choice(self.addresses)
                return await self.request_once(address, method, path, body, key)
            except RetryableError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.2)

    async def get_json(self, path: str) -> Json:
        return json.loads(await self.request("GET", path))

    async def submit_task(self, spec: Json, model: bytes) -> None:
        await self.request("POST", "/v1/tasks", json.dumps(spec).encode() + b"\n" + model)
