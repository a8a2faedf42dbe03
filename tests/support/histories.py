"""Builders of small histories."""

from lomara.verification import history
from lomara.verification.report import create_report


def create_boxes(count, prefix="box", time=0.0, datasets=("data",), **keys):
    keys = {"slot_count": 2, "compute_units": 4, "uplink_mbps": 10, "downlink_mbps": 1e9, **keys}
    return [
        history.BoxUp(time, f"{prefix}-{index}", "site", datasets=datasets, **keys)
        for index in range(count)
    ]


def create_task(name, time=0.0, **keys):
    """By default a lease lasts one round, so the task can use one slot on every box."""
    defaults = {
        "tenant_weight": 1,
        "tenant": name,
        "dataset": "data",
        "update_mb": 0,
        "compute_units": 1,
        "train_seconds": 20,
        "round_seconds": 20,
        "min_updates": 1,
    }
    return history.TaskStart(time, name, **{**defaults, **keys})


def create_lease(lease, tasks, start_time, end_time, outcome="uploaded", is_acked=None, **keys):
    """`lease` is `box:sequence`; `tasks` are separated by spaces. Uploads are acked by default."""
    keys = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 1, "node": "node0", **keys}
    box = lease.partition(":")[0]
    events = [
        history.LeaseStart(start_time, lease, box, tuple(tasks.split()), **keys),
        history.LeaseEnd(end_time, lease, outcome),
    ]
    if outcome == "uploaded" if is_acked is None else is_acked:
        events.append(history.Ack(end_time + 1, lease))
    return events


def create_version(task, number, time, leases, **keys):
    keys = {"due_time": time - 2, "digest": f"digest-{number}", "node": "node0", **keys}
    return history.VersionPublished(time, task, number, leases, **keys)


def check_events(*parts, end_time=600, include_bound=False, **options):
    """Each part is an event or a list of events."""
    shards = [part if isinstance(part, list) else [part] for part in parts]
    events = history.combine_histories([*shards, [history.End(end_time)]])
    return create_report(events, include_bound=include_bound, **options)
