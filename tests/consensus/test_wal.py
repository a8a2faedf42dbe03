"""Log ranks from the WAL files of a real etcd member."""

import asyncio
import random
from pathlib import Path

import pytest
from support.etcd import run_etcd_cluster

from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.wal import LogRank, read_log_summary

MARKER = b"the last batch"


@pytest.fixture(scope="module")
def segment(tmp_path_factory: pytest.TempPathFactory) -> tuple[bytes, dict[str, str]]:
    """The written part of a WAL segment, and etcd's own status just before it was killed."""
    with run_etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as etcd:
        config = etcd.get_config("node0")

        async def commit_and_get_status() -> dict[str, str]:
            await etcd.commit("node0", MARKER)
            etcd.local.list_processes()[0].suspend()  # The supervisor's checks also append.
            async with create_etcd_client(config) as client:
                url = get_client_url(config, config.spec)
                assert await client.check_quorum(url, 30)
                return await client.call(url, "maintenance/status", {}, dict, 30)

        status = asyncio.run(commit_and_get_status())
    (path,) = config.data_directory.glob("etcd/member/wal/*.wal")
    return path.read_bytes().rstrip(b"\0") + bytes(16), status


def get_rank(directory: Path, content: bytes) -> LogRank:
    (directory / "member/wal").mkdir(parents=True, exist_ok=True)
    (directory / "member/wal/0.wal").write_bytes(content)
    return read_log_summary(directory).rank


def test_rank_is_that_of_the_last_entry(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    content, status = segment
    term = int(status["raftTerm"])
    assert read_log_summary(tmp_path).rank == LogRank()
    assert get_rank(tmp_path, content) == (term, int(status["raftIndex"]), term)


def test_entries_after_a_corrupt_record_do_not_count(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    content, _ = segment
    torn_rank = get_rank(tmp_path, content[: content.index(MARKER)])
    assert LogRank() < torn_rank < get_rank(tmp_path, content)
    assert get_rank(tmp_path, content.replace(MARKER, MARKER.upper())) == torn_rank


def test_damage_never_raises_the_rank(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    content, _ = segment
    intact_rank = get_rank(tmp_path, content)
    for seed in range(2000):
        generator = random.Random(seed)
        damaged = bytearray(content)
        offset, length = generator.randrange(len(content)), generator.randint(1, 8)
        damaged[offset : offset + length] = generator.randbytes(length)
        assert get_rank(tmp_path, bytes(damaged)) <= intact_rank, f"{seed=}"
