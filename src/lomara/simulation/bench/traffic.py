"""The bytes between a cluster's own nodes and the sites, from its workers' counters."""

import asyncio
import contextlib

from lomara.aggregator.statistics import WorkerStatistics, fetch_statistics
from lomara.client import Client
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import GET_ENDPOINTS
from lomara.runtime.concurrency import call_in_thread

# Real seconds. A killed worker keeps the counts of its last sample.
MIN_SAMPLE_INTERVAL_SECONDS = 1.0
_SECONDS_PER_WORKER = 0.1  # Each sample costs a TLS handshake.
_SAMPLES_PER_LISTING = 5


class TrafficMonitor:
    """Counts from its construction, which must be outside an event loop."""

    def __init__(self, client: Client) -> None:
        self.ingress_bytes = self.egress_bytes = 0
        self._client = client
        self._addresses = set(self._list_addresses())
        self._samples = asyncio.run(fetch_statistics(self._addresses, client.profile))

    async def run(self) -> None:
        while True:
            for _ in range(_SAMPLES_PER_LISTING):
                seconds = _SECONDS_PER_WORKER * len(self._addresses)
                await asyncio.sleep(max(MIN_SAMPLE_INTERVAL_SECONDS, seconds))
                await self.take_sample()
            with contextlib.suppress(LomaraError):
                self._addresses.update(await call_in_thread(self._list_addresses))

    async def take_sample(self) -> None:
        samples = await fetch_statistics(self._addresses, self._client.profile)
        for address, sample in samples.items():
            previous = self._samples.get(address)
            if previous is None or previous.start_time != sample.start_time:
                previous = WorkerStatistics()
            self.ingress_bytes += sample.ingress_bytes - previous.ingress_bytes
            self.egress_bytes += sample.egress_bytes - previous.egress_bytes
        self._samples |= samples

    def _list_addresses(self) -> list[str]:
        return self._client.session.call(GET_ENDPOINTS).control_addresses
