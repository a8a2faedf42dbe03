"""A worker's counters, which operators and nodes read from its control port."""

import asyncio
import contextlib

import aiohttp
import msgspec
from msgspec import Struct

from lomara.config import ClusterConfig, get_control_offset
from lomara.security.credentials import Credentials

STATISTICS_PATH = "/v1/statistics"
_TIMEOUT_SECONDS = 2.0


class WorkerStatistics(Struct):
    """Counters since the worker started."""

    box_count: int = 0  # Connected now.
    acknowledged_count: int = 0
    acknowledged_bytes: int = 0
    sum_count: int = 0
    subtotal_count: int = 0  # Ranges of subtotals sent to other workers.
    durable_bytes: int = 0
    spool_written_bytes: int = 0
    buffer_bytes: int = 0  # In use now.


async def fetch_statistics(
    cluster: ClusterConfig, credentials: Credentials
) -> dict[str, WorkerStatistics]:
    """Return the counters of the workers that answer, by worker name."""
    statistics: dict[str, WorkerStatistics] = {}
    scheme = "http" if cluster.insecure else "https"

    async def fetch_worker(name: str, address: str) -> None:
        with contextlib.suppress(OSError, aiohttp.ClientError):
            async with session.get(f"{scheme}://{address}{STATISTICS_PATH}") as response:
                statistics[name] = msgspec.json.decode(await response.read(), type=WorkerStatistics)

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=credentials.create_client_context()),
        timeout=aiohttp.ClientTimeout(_TIMEOUT_SECONDS),
        raise_for_status=True,
    ) as session:
        await asyncio.gather(
            *(
                fetch_worker(
                    f"{node.name}/{index}", node.get_public_address(get_control_offset(index))
                )
                for node in cluster.aggregators
                for index in node.worker_indexes
            )
        )
    return statistics
