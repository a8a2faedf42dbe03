"""Copies a stopped member's files to another node, whose member so catches up before it starts.

A member that started empty, or with an old log, would vote for any stale member that reached it.
"""

import asyncio
import os
import re
import shutil
from pathlib import Path

import aiohttp

from lomara.config import SUPERVISOR_PORT, NodeConfig, NodeSpec
from lomara.consensus.history import write_history
from lomara.consensus.member import LocalMember
from lomara.consensus.peers import CopyLog
from lomara.consensus.wal import read_log_summary, reassign_log
from lomara.runtime.files import sync_directory

_BLOCK_BYTES = 2**20
# The WAL, the database, Raft's snapshots, and a database that was received but not yet installed.
_FILE_PATTERN = re.compile(r"member/(wal/[0-9a-f-]+\.wal|snap/(db|[0-9a-f-]+\.snap(\.db)?))")


def list_log_files(etcd_directory: Path) -> list[str]:
    """Return the paths, relative to etcd_directory, from which etcd restarts."""
    paths = [str(path.relative_to(etcd_directory)) for path in etcd_directory.glob("member/*/*")]
    return sorted(filter(_FILE_PATTERN.fullmatch, paths))


async def copy_log(
    config: NodeConfig, member: LocalMember, request: CopyLog, timeout: float
) -> None:
    """Replace the stopped member's disk, which is unchanged until the copy is complete.

    Raises ClientError, OSError or ValueError.
    """
    directory = member.directory.with_suffix(".incomplete")
    await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
    try:
        await asyncio.to_thread(write_history, directory, request.history)
        async with asyncio.timeout(timeout):
            await download_log(config, request.source, request.attempt_id, directory)
        await asyncio.to_thread(_install_files, member, request, directory)
    finally:
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)


async def download_log(
    config: NodeConfig, source: NodeSpec, attempt_id: str, directory: Path
) -> None:
    """`source` must be prepared for attempt_id. Raises ClientError or OSError."""
    url = f"https://{config.get_address(source, SUPERVISOR_PORT)}/v1/logs/{attempt_id}"
    connector = aiohttp.TCPConnector(ssl=config.credentials.create_client_context())
    async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:

        async def fetch_paths() -> list[str]:
            async with session.get(url) as response:
                return list(filter(_FILE_PATTERN.fullmatch, await response.json()))

        for path in await fetch_paths():
            (directory / path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            async with session.get(f"{url}/{path}") as response:
                with (directory / path).open("wb") as file:
                    async for block in response.content.iter_chunked(_BLOCK_BYTES):
                        await asyncio.to_thread(file.write, block)
        await fetch_paths()  # The source refuses this if its files may have changed meanwhile.


def _install_files(member: LocalMember, request: CopyLog, directory: Path) -> None:
    reassign_log(directory, request.member_id, request.current_term)
    position = read_log_summary(directory).rank.position
    if position != request.source_rank.position:
        raise ValueError(f"the copy ends at {position}; expected {request.source_rank.position}")
    for parent, _, names in os.walk(directory):
        for name in names:
            with Path(parent, name).open("rb") as file:
                os.fsync(file.fileno())
        sync_directory(Path(parent))
    member.install_copy(directory)
