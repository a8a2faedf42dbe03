"""Plants the bugs that PLANTED_BUGS names in each coordinator that has this file on its path."""

import os
import sys
import time


def replace_function(original, replacement):
    """Rebind a function in every module that has imported it."""
    for name, module in list(sys.modules.items()):
        if name.startswith("lomara.") and getattr(module, original.__name__, None) is original:
            setattr(module, original.__name__, replacement)


def plant_single_copy():
    """Issue the receipt before a second copy exists."""
    from lomara.config import ClusterConfig

    ClusterConfig.copy_count = property(lambda config: 1)


def plant_double_count():
    """Add a round's first sum to the model twice. The manifest stays correct."""
    from lomara.core.updates import commit as updates

    original = updates.append_sum

    def add_sum_twice(state, job, report, leases):
        original(state, job, report, leases)
        sums = job.open_round.sums
        if len(sums) == 1:
            sums[0].scale *= 2  # A reducer adds each blob once, however often it is listed.

    replace_function(original, add_sum_twice)


def plant_no_epoch_check():
    """Keep leading after the log has refused an append."""
    import asyncio

    from lomara.consensus import log as log_module
    from lomara.consensus.log import LeadershipLost, ReplicatedLog

    original = ReplicatedLog.append
    log_module.SLOW_APPEND_TIMEOUT_SECONDS = 0.0  # It does not wait for a quorum either.

    async def append_without_fencing(log, epoch, index, batch):
        try:
            await original(log, epoch, index, batch)
        except LeadershipLost:
            await asyncio.sleep(0.01)

    ReplicatedLog.append = append_without_fencing


def plant_thin_round():
    """Seal a round whose time is up, whatever its minimum."""
    from msgspec.structs import replace

    from lomara.core.rounds import sealing as rounds

    original = rounds.advance_round

    def advance_without_minimum(context, job):
        job.spec = replace(job.spec, min_updates=1)
        original(context, job)

    replace_function(original, advance_without_minimum)


def plant_stale_read():
    """Answer "latest" from a cache."""
    from lomara.coordinator.api.operations import versions as version_operations

    original = version_operations.select_version
    cache = {}

    def select_cached_version(task, selector):
        key = (task.spec.name, selector, int(time.monotonic() / 3))
        return cache.setdefault(key, original(task, selector))

    replace_function(original, select_cached_version)


def plant_over_lease():
    """Count one slot more than each box declares, with the compute and uplink for it."""
    from msgspec.structs import replace

    from lomara.core.boxes import site_rules as sites

    original = sites.set_declared_capacity

    def set_larger_capacity(context, box, declared):
        factor = (declared.slot_count + 1) / declared.slot_count
        larger = replace(
            declared,
            slot_count=declared.slot_count + 1,
            compute_units=declared.compute_units * factor,
            uplink_mbps=declared.uplink_mbps * factor,
        )
        original(context, box, larger)

    replace_function(original, set_larger_capacity)


if "lomara.coordinator.server" in sys.orig_argv:
    import lomara.coordinator.api.routes
    import lomara.coordinator.replication.driver  # noqa: F401

    for bug in os.environ["PLANTED_BUGS"].split():
        globals()[f"plant_{bug}"]()
