"""Moves the audit entries of node changes from etcd to the audit log.

The operator commits such a change to etcd together with its entry, also while no coordinator leads.
"""

import asyncio
import contextlib

from lomara.config import NodeConfig
from lomara.consensus.client import EtcdClient
from lomara.consensus.corruption import decode_json_value, read_confirmed_values
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import AUDIT_PREFIX
from lomara.consensus.messages import delete_key, get_range
from lomara.coordinator.api.forwarding import log_audit_entry
from lomara.coordinator.replication.driver import Driver
from lomara.core.commands import RecordAudit
from lomara.core.state import AuditEntry
from lomara.protocol.errors import LomaraError

# Real seconds.
INTERVAL_SECONDS = 1.0
TIMEOUT_SECONDS = 3.0
ENTRIES_PER_READ = 100


async def collect_node_changes(driver: Driver, config: NodeConfig) -> None:
    async with create_etcd_client(config) as client:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            if driver.is_leader:
                with contextlib.suppress(LomaraError):
                    await move_entries(driver, client)


async def move_entries(driver: Driver, client: EtcdClient) -> None:
    operation = get_range(AUDIT_PREFIX, AUDIT_PREFIX + b"\xff", ENTRIES_PER_READ)
    items = (await client.read([operation], TIMEOUT_SECONDS)).get_values(0)
    if not items:
        return
    confirmed_items = await read_confirmed_values(client, [item.key for item in items])
    for item in sorted(filter(None, confirmed_items), key=lambda item: item.mod_revision):
        entry = decode_json_value(item, AuditEntry)
        entry.cluster_time = driver.get_term().get_cluster_time()
        if all(other.request_id != entry.request_id for other in driver.controller.state.audit_log):
            await driver.execute(RecordAudit(entry))
            log_audit_entry(entry)
        await client.write([], [delete_key(item.key)], timeout=TIMEOUT_SECONDS)
