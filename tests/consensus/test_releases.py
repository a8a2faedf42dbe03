"""What differs between etcd's releases, on real members."""

import asyncio
import shutil
import time
from pathlib import Path

import pytest
from support.etcd import acquire_log, run_etcd_cluster, write_etcd_wrapper

from lomara.config import NodeSettings
from lomara.consensus.binary import find_etcd, find_pinned_etcd

SYNC_SECONDS = 0.2


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("strace"), reason="strace delays etcd's syncs")
def test_sole_voter_commits_only_after_its_sync(tmp_path: Path) -> None:
    delay = f"inject=fdatasync:delay_enter={SYNC_SECONDS * 1e6:.0f}"
    script = f'exec strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e {delay} "$etcd" "$@"'
    settings = NodeSettings(etcd_binary=str(write_etcd_wrapper(tmp_path / "etcd", script)))

    async def measure_appends() -> list[float]:
        durations = []
        async with etcd.open_log("node0") as log:
            epoch, head_index = await acquire_log(log)
            for index in range(head_index + 1, head_index + 7):
                await asyncio.sleep(2 * SYNC_SECONDS)  # An earlier sync would delay the append.
                start_time = time.monotonic()
                await log.append(epoch, index, b"receipt")
                durations.append(time.monotonic() - start_time)
        return durations

    with run_etcd_cluster(tmp_path / "cluster", 1, settings=settings) as etcd:
        assert min(asyncio.run(measure_appends())) >= SYNC_SECONDS


def test_data_of_the_pinned_release_upgrades_and_survives_a_downgrade(tmp_path: Path) -> None:
    old, new = find_pinned_etcd(), find_etcd()
    if new.version.minor != old.version.minor + 1:
        pytest.skip(f"LOMARA_ETCD is not of the series after {old.version}")

    async def restart(names: list[str], executable: Path) -> None:
        etcd.kill(*names)
        for name in names:
            etcd.set_binary(name, executable)
        etcd.start(*names)

    async def upgrade_and_downgrade() -> None:
        await etcd.commit("node0", b"old")
        await restart(["node0"], new.path)  # One node rejoins, and the others resume their disks.
        await etcd.wait_for_voters(*etcd.names)
        await restart(etcd.names, new.path)
        await etcd.wait_for_voters(*etcd.names)
        await etcd.commit("node1", b"new")
        await etcd.wait_for_cluster_version(f"3.{new.version.minor}.0")

        await restart(["node2"], old.path)
        await etcd.wait_for_advice("node2", "cannot join a cluster of version")
        assert (await etcd.read_membership("node0")).voter_count == 3
        await restart(etcd.names, old.path)
        await etcd.wait_for_advice("node0", f"etcd {old.version}")
        await restart(etcd.names, new.path)
        await etcd.wait_for_voters(*etcd.names)
        assert await etcd.read("node2") == [b"old", b"new"]

    settings = NodeSettings(etcd_binary=str(old.path))
    with run_etcd_cluster(tmp_path / "cluster", 3, settings=settings) as etcd:
        asyncio.run(upgrade_and_downgrade())
