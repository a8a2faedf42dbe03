"""A worker's counters, which operators and nodes read from its control port."""

import asyncio
import contextlib
import time
from collections.abc import Iterable

import aiohttp
import msgspec
from msgspec import Struct, field

from lomara.security.profile import Profile

STATISTICS_PATH = "/v1/statistics"
_TIMEOUT_SECONDS = 2.0


class WorkerStatistics(Struct):
    """Counters since the worker started."""

    start_time: float = field(default_factory=time.time)  # Unix seconds.
    box_count: int = 0  # Connected now.
    acknowledged_count: int = 0
    acknowledged_bytes: int = 0
    inline_download_count: int = 0  # Models and patches that were sent with their grants.
    inline_upload_count: int = 0  # Updates that were accepted as one message.
    sum_count: int = 0
    subtotal_count: int = 0  # Ranges of subtotals sent to other workers.
    ingress_bytes: int = 0  # Of the updates and sums that boxes and gateways sent.
    egress_bytes: int = 0  # Of the models that they downloaded.
    durable_bytes: int = 0
    spool_written_bytes: int = 0
    buffer_bytes: int = 0  # In use now.


async def fetch_statistics(
    control_addresses: Iterable[str], profile: Profile
) -> dict[str, WorkerStatistics]:
    """Return the counters of the workers that answer, by address."""
    statistics: dict[str, WorkerStatistics] = {}
    scheme = "http" if profile.insecure else "https"

    async def fetch_worker(address: str) -> None:
        with contextlib.suppress(OSError, aiohttp.ClientError):
            async with session.get(f"{scheme}://{address}{STATISTICS_PATH}") as response:
                statistics[address] = msgspec.json.decode(
                    await response.read(), type=WorkerStatistics
                )

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=profile.credentials.create_client_context()),
        timeout=aiohttp.ClientTimeout(_TIMEOUT_SECONDS),
        raise_for_status=True,
    ) as session:
        await asyncio.gather(*map(fetch_worker, control_addresses))
    return statistics
