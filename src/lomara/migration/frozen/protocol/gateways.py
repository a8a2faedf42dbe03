"""How gateways are named and addressed, and the limits that they share with the leader."""

from lomara.migration.frozen.protocol.identifiers import get_history_id
from lomara.migration.frozen.protocol.values import parse_lease_id

# Cluster seconds. A gateway's policy may hold an update this long at most.
MAX_HOLD_SECONDS = 600.0
MAX_SUM_SIZE = 256  # Updates in one sum of a gateway.


def is_gateway_worker(worker_name: str) -> bool:
    return worker_name.count("/") == 2


def get_pool_id(site: str, task_key: str, version: int, lease_id: str) -> str:
    """Identify the evaluations that may share a mean, whichever job their leases are of."""
    return f"{site} {task_key} {version} {get_history_id(parse_lease_id(lease_id)[1])}"


def get_task_key(task: str, task_id: str) -> str:
    """Identify a task to every gateway without naming it, unless it predates task IDs."""
    return task_id or task
