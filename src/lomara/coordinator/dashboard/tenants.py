"""Each tenant's part of the online fleet."""

from collections import defaultdict
from itertools import chain

import numpy as np

from lomara.coordinator.dashboard.fleet import FleetSummary
from lomara.core.state import ClusterState
from lomara.core.tasks.usage import compute_fractions
from lomara.protocol import api
from lomara.protocol.resources import RESOURCE_NAMES
from lomara.protocol.tensors import Array
from lomara.protocol.usage_api import TenantList, TenantStatus


def list_tenants(
    state: ClusterState, listing: api.TaskList, cells: list[FleetSummary]
) -> TenantList:
    """Describe the tenants in `listing`, which has only what the caller may access."""
    held: defaultdict[str, Array] = defaultdict(lambda: np.zeros(len(RESOURCE_NAMES)))
    for keys, amounts in chain.from_iterable(cell.held_amounts for cell in cells):
        specs = [task.spec for task in state.find_tasks(keys)]
        for spec, fraction in zip(specs, compute_fractions(state, specs), strict=True):
            held[spec.tenant] += fraction * np.array(amounts)
    capacity = np.maximum(np.sum([cell.capacity for cell in cells], axis=0), 1e-9)
    tenants, tasks_by_tenant = [], defaultdict(list)
    for summary in listing.tasks:
        tasks_by_tenant[summary.tenant].append(summary)
    for name, weight in sorted(listing.tenant_weights.items()):
        tasks = tasks_by_tenant[name]
        device_seconds = sum(task.share.window_device_seconds for task in tasks)
        entitled_seconds = sum(task.share.window_entitled_seconds for task in tasks)
        shares = dict(zip(RESOURCE_NAMES, (held[name] / capacity).tolist(), strict=True))
        dominant_resource = max(shares, key=shares.__getitem__)
        tenants.append(
            TenantStatus(
                name=name,
                weight=weight,
                running_task_count=sum(task.status == "running" for task in tasks),
                running_slot_count=float(held[name][0]),
                entitled_slot_count=sum(task.share.entitled_slot_count for task in tasks),
                window_share=device_seconds / entitled_seconds if entitled_seconds > 0 else None,
                resource_shares=shares,
                dominant_resource=dominant_resource,
                dominant_share=shares[dominant_resource],
            )
        )
    return TenantList(tenants, round(capacity[0]))
