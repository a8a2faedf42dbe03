"""How gateways are named and addressed, and the limits that they share with the leader."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable

from lomara.protocol.box import SiteGateways
from lomara.protocol.tasks import RESIDUAL_ENCODINGS, Encoding

# Cluster seconds. A gateway's policy may hold an update this long at most.
MAX_HOLD_SECONDS = 600.0
MAX_SUM_SIZE = 256  # Updates in one sum of a gateway.
MAX_GATEWAY_WORKER_COUNT = 64
# An exact float32 sum has 24 bits a value. This many rounded values of 3 bits each have as many.
MIN_ROUNDED_SUM_SIZE = 8


def needs_dithered_update(encoding: Encoding, min_sum_size: int) -> bool:
    """Whether the sum is exact and small, so that any update of few bits a value would show."""
    return encoding != "quantized" and 1 < min_sum_size < MIN_ROUNDED_SUM_SIZE


def needs_native_update(encoding: Encoding, min_sum_size: int) -> bool:
    """Whether a sum of min_sum_size updates in `encoding` could be separated into them again."""
    return encoding in RESIDUAL_ENCODINGS and needs_dithered_update(encoding, min_sum_size)


def format_gateway_address(site: str, address: str) -> str:
    """Return `site@host:port`, which tells a box whose certificate to expect."""
    return f"{site}@{address}"


def split_gateway_address(address: str) -> tuple[str, str]:
    """Return the site and host:port. The site is empty for an address of the cluster's nodes."""
    site, _, host_and_port = address.rpartition("@")
    return site, host_and_port


def group_gateways(
    control_addresses: Iterable[str], min_sum_sizes: dict[str, int]
) -> dict[str, SiteGateways]:
    """Return the live workers of each site of min_sum_sizes, which may be none."""
    addresses = defaultdict(list)
    for address in control_addresses:
        addresses[split_gateway_address(address)[0]].append(address)
    return {
        site: SiteGateways(tuple(addresses[site]), size) for site, size in min_sum_sizes.items()
    }


def get_gateway_server_name(site: str) -> str:
    """Return the only host name in the certificates of a site's gateways.

    Site names differ in case and have characters that a host name may not, so it is a hash.
    """
    return f"{hashlib.sha256(site.encode()).hexdigest()[:32]}.gateway.invalid"


def get_gateway_node_name(site: str, gateway: str) -> str:
    """No node of the cluster has a slash in its name."""
    return f"{site}/{gateway}"


def is_gateway_worker(worker_name: str) -> bool:
    return worker_name.count("/") == 2


def get_worker_protocol_name(worker_index: int) -> str:
    """Return the ALPN name that selects a worker's bulk port on its node's shared port."""
    return f"lomara-worker-{worker_index}."


def get_cell_protocol_name(cell: int) -> str:
    """Return the ALPN name that selects a cell's coordinator or worker instead of the root's."""
    return f"lomara-cell-{cell}."


def get_task_key(task: str, task_id: str) -> str:
    """Identify a task to every gateway without naming it, unless it predates task IDs."""
    return task_id or task
