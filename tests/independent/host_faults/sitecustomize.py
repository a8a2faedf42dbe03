"""Slows or stalls the disk and moves the wall clock of a node or an agent, as marker files say."""

import json
import os
import sys
import time
from pathlib import Path

FSYNC_DELAY_SECONDS = 3.0
SERVER_MODULES = {"lomara.aggregator.worker", "lomara.coordinator.server"}
CLOCK_OFFSETS = {"clock_forward": 30 * 86_400.0, "clock_backward": -30 * 86_400.0}


def install_faults(directory: Path) -> None:
    def delay_sync(sync):
        def call(descriptor):
            if (directory / "slow_disk").exists():
                time.sleep(FSYNC_DELAY_SECONDS)
            sync(descriptor)

        return call

    def stall_call(function, *marker_names):
        def call(*arguments):
            while any(os.path.exists(directory / name) for name in marker_names):
                time.sleep(0.1)
            return function(*arguments)

        return call

    def get_time(get_real_time=time.time) -> float:
        active = [name for name in CLOCK_OFFSETS if os.path.exists(directory / name)]
        return get_real_time() + sum(CLOCK_OFFSETS[name] for name in active)

    os.fsync, os.fdatasync = delay_sync(os.fsync), delay_sync(os.fdatasync)
    os.fsync = stall_call(os.fsync, "stalled_disk")
    os.pwritev = stall_call(os.pwritev, "stalled_disk")
    os.preadv = stall_call(os.preadv, "stalled_disk", "stalled_reads")
    time.time = get_time


for argument in sys.orig_argv:
    if os.path.isfile(os.path.join(argument, "node.toml")):
        install_faults(Path(argument))
        if "AGGREGATION_BREAKPOINTS" in os.environ and not SERVER_MODULES.isdisjoint(sys.orig_argv):
            from aggregation_breakpoints import install_breakpoints

            install_breakpoints(Path(argument))
        if "RECORD_SUMS" in os.environ and "lomara.aggregator.worker" in sys.orig_argv:
            from received_sums import record_sums

            record_sums(Path(argument).parent / "received-sums.jsonl")
    elif argument.endswith("policy.toml"):
        install_faults(Path(argument).parent)
        link_path = Path(argument).with_name("slow-link.json")
        if "gateway" in sys.orig_argv and link_path.exists():
            from slow_link import start_relay

            start_relay(**json.loads(link_path.read_text()))
