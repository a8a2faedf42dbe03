"""The IDs of task submissions and of cluster histories. Neither is ever reused.

A task's name is free again after its deletion, and a restore sets every counter back, so neither
a name nor a counter identifies anything that outlives those events.
"""

import hashlib
import secrets

from lomara.protocol.values import parse_lease_id

# The ID of every task that was submitted before tasks had IDs. No later task gets it, so together
# with the task's name it is unique too.
UNASSIGNED_TASK_ID = ""
FIRST_HISTORY_ID = 0  # Until the cluster's first restore or forced recovery.
# A history counts lease sequences and round IDs from its ID times this.
COUNTER_RANGE = 10**9
# Above the sequences that restores without a history ID produced, and within 18 digits.
_HISTORY_IDS = range(10**6, 10**9)


def create_task_id(wall_time: float) -> str:
    return f"{int(wall_time * 1000)}-{secrets.token_hex(8)}"


def get_submission_wall_time(task_id: str) -> float:
    """Return the Unix seconds at which create_task_id returned task_id."""
    return int(task_id.partition("-")[0]) / 1000


def get_history_id(sequence: int) -> int:
    """Return the history that granted the lease with this sequence."""
    quotient = sequence // COUNTER_RANGE
    return quotient if quotient in _HISTORY_IDS else FIRST_HISTORY_ID


def get_lease_history_id(lease_id: str) -> int:
    return get_history_id(parse_lease_id(lease_id)[1])


def compute_history_id(cluster_id: str, history_number: int) -> int:
    """Return the same ID in every cell. Another cluster may restore a backup with that number."""
    offset = int.from_bytes(hashlib.sha256(cluster_id.encode()).digest())
    return _HISTORY_IDS[(offset + history_number) % len(_HISTORY_IDS)]
