"""Stops a worker at one step of an aggregation, for faults.stop_at_breakpoint."""

import contextlib
import random
import time
from pathlib import Path

from lomara.aggregator import ranges
from lomara.aggregator.subtotals import SubtotalStore
from lomara.leadership import compaction
from lomara.storage import peers
from lomara.storage.blob_service import BlobService
from lomara.transport.node_client import NodeTransferClient

# A 4 MB model then has as many ranges and stripes as one of 60 MB.
SIZE_DIVISOR = 16
# Small rounds are then compacted too, which deletes their sums.
COMPACTION_SUM_COUNT = 4
# Under 1, so that some of an aggregation's ranges and stripes are complete at the stop.
STOP_PROBABILITY = 0.3


def install_breakpoints(directory: Path) -> None:
    def add_breakpoint(name, owner, method_name, condition=lambda *arguments: True) -> None:
        method, stopped_path = getattr(owner, method_name), directory / "stopped"

        def call_method(self, *arguments):
            if condition(*arguments) and random.random() < STOP_PROBABILITY:
                with contextlib.suppress(FileNotFoundError):  # Only one worker's rename succeeds.
                    (directory.parent / f"breakpoint-{name}").rename(stopped_path)
                    while stopped_path.exists():
                        time.sleep(0.01)
            return method(self, *arguments)

        setattr(owner, method_name, call_method)

    def is_gather(worker_name, request, output) -> bool:
        return len(request.keys) > 1

    ranges.BYTES_PER_RANGE //= SIZE_DIVISOR
    peers.STRIPE_BYTES //= SIZE_DIVISOR
    compaction.MAX_COMPACTION_SUM_COUNT = COMPACTION_SUM_COUNT
    add_breakpoint("add_sums", SubtotalStore, "_replace_subtotal")
    add_breakpoint("send_range", SubtotalStore, "_get_subtotal")
    add_breakpoint("add_range", SubtotalStore, "add_ranges")
    add_breakpoint("gather", SubtotalStore, "fetch_range", is_gather)
    add_breakpoint("store", NodeTransferClient, "_put_stripes")
    add_breakpoint("receive_stripe", BlobService, "_receive_stripe")
