"""Log ranks and member lists from the WAL files of a real etcd member."""

import asyncio
import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from support.etcd import EtcdCluster, run_etcd_cluster, write_etcd_wrapper

from lomara.consensus.client import EtcdError
from lomara.consensus.configuration import RaftMember
from lomara.consensus.endpoints import create_etcd_client, get_client_url, get_peer_url
from lomara.consensus.keys import PREFIX
from lomara.consensus.protobuf import encode_message
from lomara.consensus.wal import LogRank, RecordType, append_record, read_log_summary, reassign_log
from lomara.deployment.membership import connect_operator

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


def test_reassigned_log_differs_only_in_its_member_and_term(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    rank = get_rank(tmp_path, segment[0])
    original = read_log_summary(tmp_path)
    reassign_log(tmp_path, member_id=2**64 - 1, current_term=rank.term + 5)
    expected = original._replace(
        member_id=2**64 - 1, rank=rank._replace(current_term=rank.term + 5), write_time=0
    )
    assert read_log_summary(tmp_path)._replace(write_time=0) == expected


def test_reassignment_gives_no_new_checksums_to_a_log_with_a_gap(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    get_rank(tmp_path, segment[0])
    (tmp_path / "member/wal/1.wal").write_bytes(segment[0])
    with pytest.raises(ValueError, match=r"the segment before 1\.wal is corrupt"):
        reassign_log(tmp_path, member_id=2, current_term=9)


def test_entries_after_a_corrupt_record_do_not_count(
    segment: tuple[bytes, dict[str, str]], tmp_path: Path
) -> None:
    content, _ = segment
    torn_rank = get_rank(tmp_path, content[: content.index(MARKER)])
    assert LogRank() < torn_rank < get_rank(tmp_path, content)
    assert get_rank(tmp_path, content.replace(MARKER, MARKER.upper())) == torn_rank


@pytest.mark.slow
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


def test_directory_that_cannot_be_listed_is_not_empty(tmp_path: Path) -> None:
    (tmp_path / "member").mkdir()
    (tmp_path / "member/wal").symlink_to("wal")
    with pytest.raises(OSError, match="symbolic links"):
        read_log_summary(tmp_path)


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", 3) as cluster:
        yield cluster


@pytest.mark.slow
@pytest.mark.parametrize("snapshot_count", [3, 5000])
async def test_configuration_is_that_of_etcd(
    etcd: EtcdCluster, snapshot_count: int, tmp_path: Path
) -> None:
    script = f'exec "$etcd" "$@" --snapshot-count={snapshot_count}'
    etcd.set_binary("node0", write_etcd_wrapper(tmp_path / "etcd", script))
    etcd.kill("node0")
    etcd.start("node0")
    await etcd.wait_for_voters(*etcd.names)
    config = etcd.get_config("node0")
    unused_urls = [f"https://{config.get_local_address(offset)}" for offset in (6, 7)]
    endpoint = get_client_url(config, config.spec)
    async with create_etcd_client(config) as client:
        # etcd logs all three changes, and applies only the second.
        for url in (get_peer_url(config.spec), *unused_urls):
            with contextlib.suppress(EtcdError):
                request = {"peerURLs": [url], "isLearner": True}
                await client.call(endpoint, "cluster/member/add", request, dict, 30)
    await etcd.commit("node0", MARKER)
    members = (await etcd.read_membership("node0")).members
    etcd.kill(*etcd.names)
    summary = read_log_summary(config.data_directory / "etcd")
    expected = {RaftMember(item.id, item.peer_urls[0], item.is_learner) for item in members}
    assert list(map(set, summary.configurations)) == [expected]
    assert [item.name for item in members if item.id == summary.member_id] == ["node0"]


@pytest.mark.slow
async def test_recovery_keeps_entries_beyond_the_stored_commit_index(etcd: EtcdCluster) -> None:
    """A survivor cannot tell such an entry from one that a lost leader has confirmed."""
    config, key = etcd.get_config("node0"), PREFIX + b"test"
    await etcd.commit("node0", MARKER)
    etcd.kill(*etcd.names)
    directory = config.data_directory / "etcd"
    rank = read_log_summary(directory).rank
    request = encode_message({4: encode_message({1: key, 2: MARKER}), 100: encode_message({1: 1})})
    entry = encode_message({1: 0, 2: rank.term, 3: rank.last_index + 1, 4: request})
    append_record(directory, RecordType.ENTRY, entry)
    etcd.start("node0")
    await etcd.wait_for_advice("node0", "lomara cluster recover")
    async with connect_operator(etcd.local.directory) as operator:
        await operator.recover_quorum()
    async with create_etcd_client(config) as client:
        assert (await client.get(key, 30)).value == MARKER
