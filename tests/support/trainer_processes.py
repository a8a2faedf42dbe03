"""Observation of suspended trainer processes."""

from pathlib import Path

import psutil
from support.scripted_worker import wait_until

ONE_SLOT = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 900, "downlink_mbps": 900}


def is_stopped(process_id: int) -> bool:
    return psutil.Process(process_id).status() == psutil.STATUS_STOPPED


async def read_process_ids(directory: Path) -> list[int]:
    path = directory / "pids"
    await wait_until(lambda: path.exists() and path.read_text().endswith("\n"))
    return list(map(int, path.read_text().split()))
