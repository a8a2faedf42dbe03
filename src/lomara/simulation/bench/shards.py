"""The simulated fleet as child processes of this one."""

import asyncio
import math
import subprocess
from collections.abc import Collection
from pathlib import Path
from typing import Self

from msgspec.structs import asdict

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Encoding
from lomara.runtime.children import create_module_command, get_group_options, start_child
from lomara.runtime.files import read_last_line
from lomara.runtime.process import count_usable_cores
from lomara.simulation.fleet.shard import READY_LINE
from lomara.simulation.workload import Scale

MAX_BOXES_PER_SHARD = 2500  # A box takes up to 5 descriptors.
_BOXES_PER_CORE = 1000  # At a time scale of 1, with headroom for bursts of TLS handshakes.
# Beyond this many boxes, one source address has too few ephemeral ports.
_MAX_BOXES_PER_ADDRESS = 12_000


def choose_shard_count(box_count: int, time_scale: float) -> int:
    by_load = math.ceil(box_count * time_scale / _BOXES_PER_CORE)
    by_descriptors = math.ceil(box_count / MAX_BOXES_PER_SHARD)
    return max(by_descriptors, min(by_load, count_usable_cores() // 2))


class LocalFleet:
    """As a context manager, kills the shards that are still running."""

    def __init__(
        self,
        directory: Path,
        shard_count: int,
        cores: Collection[int],
        drain_seconds: float,
        encoding: Encoding | None = None,
    ) -> None:
        self.history_paths = [directory / f"shard-{index}.jsonl" for index in range(shard_count)]
        self._cores = cores
        self._drain_seconds = drain_seconds
        self._encoding = encoding
        self._shards: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for shard in self._shards:
            shard.kill()
        for shard in self._shards:
            shard.communicate()

    def launch(self, workload_path: Path, box_count: int, scale: Scale, profile: Path) -> None:
        for index, history_path in enumerate(self.history_paths):
            options = {
                "shard": f"{index}/{len(self.history_paths)}",
                "profile": profile,
                "history": history_path,
                "start_time": "-",
                "drain_seconds": self._drain_seconds,
                **asdict(scale),
            }
            if self._encoding is not None:
                options["encoding"] = self._encoding
            if box_count > _MAX_BOXES_PER_ADDRESS:
                options["source_address"] = f"127.1.{index // 250}.{index % 250 + 1}"
            command = create_module_command("lomara", "fleet", str(workload_path.resolve()))
            command += [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
            with history_path.with_suffix(".log").open("wb") as log:
                pipe = subprocess.PIPE
                group = get_group_options(self._cores)
                self._shards.append(
                    start_child(command, stdin=pipe, stdout=pipe, stderr=log, **group)
                )

    def wait_until_connected(self) -> None:
        for index, shard in enumerate(self._shards):
            assert shard.stdout is not None
            if shard.stdout.readline().decode().strip() != READY_LINE:
                raise self._describe_failure(index)

    def send_start_time(self, start_time: float) -> None:
        for shard in self._shards:
            assert shard.stdin is not None
            shard.stdin.write(f"{start_time:.6f}\n".encode())
            shard.stdin.flush()

    async def wait_for_exit(self) -> None:
        """Raise as soon as any shard fails."""
        while True:
            statuses = [shard.poll() for shard in self._shards]
            for index, status in enumerate(statuses):
                if status:
                    raise self._describe_failure(index)
            if None not in statuses:
                return
            await asyncio.sleep(0.1)

    def _describe_failure(self, index: int) -> LomaraError:
        status = self._shards[index].wait()
        last_line = read_last_line(self.history_paths[index].with_suffix(".log"))
        return LomaraError("unavailable", f"fleet shard {index} exited with {status=}: {last_line}")
