"""Select one in SAMPLE_INTERVAL of the boxes and of the servers' frequent operations."""

import os
import random
import zlib
from typing import Any

SAMPLE_INTERVAL = int(os.environ.get("TRACE_SAMPLE_INTERVAL", "1"))
OPERATION_SPAN_NAMES = ("request", "order", "repair")


def is_box_sampled(box: str) -> bool:
    return zlib.crc32(box.encode()) % SAMPLE_INTERVAL == 0


def is_lease_sampled(lease_id: str) -> bool:
    return is_box_sampled(lease_id.rpartition(":")[0])


def is_span_sampled(fields: dict[str, Any]) -> bool:
    """Every round, part and commit is sampled, and every sum with an update of a sampled box."""
    if "part" in fields:
        return True
    if "lease" in fields:
        return is_lease_sampled(fields["lease"])
    if "leases" in fields:
        return any(map(is_lease_sampled, fields["leases"]))
    return fields["name"] not in OPERATION_SPAN_NAMES or random.randrange(SAMPLE_INTERVAL) == 0
