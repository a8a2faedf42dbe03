"""Large updates, many updates and many rounds."""

import asyncio

import aiohttp
import msgspec
import pytest
from independent.api_client import ApiClient
from independent.box_client import Box
from independent.record import Record
from independent.scenario import CAPACITY, create_model, create_spec
from support.waiting import wait_until

from lomara.core.tasks.archives import MIN_ARCHIVE_RECORD_COUNT, RECENT_RECORD_COUNT
from lomara.simulation.ingest.run import IngestOptions, run_ingest

pytestmark = pytest.mark.slow


def test_peak_memory_does_not_grow_with_the_update_count():
    def measure_peak_mb(box_count):
        keys = {"seconds": 1, "worker_count": 1, "shard_count": 1, "memory_budget_mb": 40}
        report = run_ingest(IngestOptions(update_mb=8, box_count=box_count, **keys))
        assert report.violations == []
        return report.peak_rss_mb

    added_update_mb = (80 - 16) * 8
    assert measure_peak_mb(80) - measure_peak_mb(16) < added_update_mb / 3


def is_version_archive(content):
    return content.startswith(msgspec.msgpack.encode({"format_version": 1, "versions": []})[:-1])


async def test_disk_usage_follows_the_retention_policy_over_hundreds_of_rounds(cluster):
    limits = {"min_updates": 1, "max_versions": 200, "retain_versions": 3, "max_staleness": 0}
    spec = create_spec("long", "tenant", 0.0, round_seconds=10.0, target_updates=1, **limits)
    record = Record(CAPACITY, 1, {"long": spec}, {})
    async with aiohttp.ClientSession() as session:
        api = ApiClient(session, cluster.directory.operator_directory)
        await api.submit_task(spec, create_model(10))
        fleet_api = ApiClient(session, cluster.directory.path / "fleet")
        client = Box("sim-0", "north", fleet_api, record, set(), {"normal": 1}, 1)
        box = asyncio.create_task(client.run())
        while (await api.get_json("/v1/tasks/long"))["status"] != "finished":
            assert not box.done()
            await asyncio.sleep(0.5)
        box.cancel()

    def has_only_retained_files():
        """Three models with their manifests, and the archives of the old versions' records."""
        paths = cluster.directory.path.glob("nodes/*/data/blobs/*")
        try:
            contents = {path.name: path.read_bytes() for path in paths}
        except FileNotFoundError:  # A node deleted it after the listing.
            return False
        archive_count = sum(map(is_version_archive, contents.values()))
        max_archive_count = (200 - RECENT_RECORD_COUNT) // MIN_ARCHIVE_RECORD_COUNT
        return len(contents) - archive_count == 2 * 3 and 1 <= archive_count <= max_archive_count

    wait_until(has_only_retained_files)
    spooled = [path for path in cluster.directory.path.glob("nodes/*/spool/**/*") if path.is_file()]
    assert len(spooled) < 20
