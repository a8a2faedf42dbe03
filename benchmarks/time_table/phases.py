"""Join spans and histories into the phases of leases and rounds, each with its limit."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from records import Activities, Records, Span

BYTES_PER_MEGABIT = 125_000
LARGE_MODEL_BYTES = 75 * 10**6
LEASE_PHASE_NAMES = ("grant", "download", "previous receipt", "training", "upload")
LEASE_PHASE_NAMES += ("hold", "copies", "commit")


class Phase(NamedTuple):
    """One occurrence of a phase."""

    name: str
    end: float
    seconds: float
    activities: Activities
    limit: float | None  # The least seconds that the hardware allows for the same bytes.
    machine: str  # A box, a site's gateway or a central machine.
    subject: str  # Its task.


class Limits:
    """Seconds on the median aggregator's idle link, disk and core."""

    def __init__(self, records: Records, site_round_trip: float) -> None:
        self.link_rate, self.disk_rate, self.add_rate, self.hash_rate = (
            records.get_median_hardware("aggregator", name)
            for name in ("receive_rate", "disk_rate", "add_rate", "hash_rate")
        )
        self.site_round_trip = site_round_trip
        round_trips = [
            ms for x in records.machines for y in x.samples for ms in y["round_trips_ms"]
        ]
        fsync_seconds = records.get_median_hardware("coordinator", "fsync_seconds")
        self.commit_seconds = min(round_trips, default=0) / 1000 + fsync_seconds

    def compute_copy_seconds(self, size: int) -> float:
        """The link and the disks can work at the same time."""
        return size / min(self.link_rate, self.disk_rate)


def measure_overlap(intervals: list[list[float]], start: float, end: float) -> float:
    return sum(max(0.0, min(end, right) - max(start, left)) for left, right in intervals)


def index_intervals(
    start_events: list[dict[str, Any]], end_events: list[dict[str, Any]], key: str
) -> dict[str, list[list[float]]]:
    """Return, by event[key], the intervals from each start event to the next end event."""
    intervals = defaultdict(list)
    for event in start_events:
        intervals[event[key]].append([event["time"], math.inf])
    for event in end_events:
        for interval in intervals.get(event[key], ()):
            if interval[0] <= event["time"] < interval[1]:
                interval[1] = event["time"]
    return intervals


def index_suspensions(records: Records) -> dict[str, list[list[float]]]:
    end_events = records.events["lease_resume"] + records.events["lease_end"]
    return index_intervals(records.events["lease_suspend"], end_events, "lease")


def iterate_box_phases(records: Records, limits: Limits) -> Iterator[Phase]:
    """Yield the completed phases of leases that train, from the grant to the upload."""
    boxes = {event["box"]: event for event in records.events["box_up"]}
    starts = {event["lease"]: event for event in records.events["lease_start"]}
    ends = {event["lease"]: event for event in records.events["lease_end"]}
    suspensions = index_suspensions(records)
    for span in records.spans["lease"]:
        start, end = starts.get(span.lease), ends.get(span.lease)
        if start is None or end is None or start.get("is_evaluation"):
            continue
        box, labels = boxes[start["box"]], (start["box"], start["tasks"][0])
        if commit_time := start.get("commit_time"):
            seconds = max(0.0, start["time"] - commit_time)
            limit = limits.commit_seconds + limits.site_round_trip / 2
            yield Phase("grant", start["time"], seconds, {"leader": seconds}, limit, *labels)
        phase_limits = {
            "download": end.get("download_bytes", 0) / box["downlink_mbps"] / BYTES_PER_MEGABIT,
            "upload": end.get("upload_bytes", 0) / box["uplink_mbps"] / BYTES_PER_MEGABIT,
        }
        time = span.start
        for name, seconds, activities in span.phases[:-1] if span.error else span.phases:
            suspended = measure_overlap(suspensions.get(span.lease, []), time, time + seconds)
            time += seconds
            busy_activity = "computing" if name == "training" else "network"
            busy_seconds = max(0.0, activities.get(busy_activity, 0.0) - suspended)
            suspended = activities.get(busy_activity, 0.0) - busy_seconds
            activities = activities | {busy_activity: busy_seconds, "suspension": suspended}
            if name == "previous receipt":
                activities = {"receipt": seconds}
            limit = busy_seconds if name == "training" else phase_limits.get(name, 0.0)
            yield Phase(name, time, seconds, activities, limit, *labels)


def iterate_update_phases(records: Records, limits: Limits) -> Iterator[Phase]:
    """Yield the phases of acknowledged updates, from the end of the upload to the receipt."""
    sites = {event["box"]: event["site"] for event in records.events["box_up"]}
    upload_times = {span.lease: span.end for span in records.spans["lease"] if not span.error}
    receipt_times = {event["lease"]: event["time"] for event in records.events["ack"]}
    outages = index_intervals(records.events["box_down"], records.events["box_up"], "box")
    updates = {span.lease: span for span in sorted(records.spans["update"], key=lambda x: x.start)}
    batches = {
        lease_id: span
        for span in sorted(records.spans["batch"], key=lambda item: item.start)
        for lease_id in span.leases
    }
    for lease_id, batch in batches.items():
        if lease_id not in receipt_times or lease_id not in upload_times:
            continue
        box = lease_id.rpartition(":")[0]
        labels = (sites[box], batch.job)
        seconds, activities = max(0.0, batch.start - upload_times[lease_id]), Counter[str]()
        for _, _, part in updates[lease_id].phases if lease_id in updates else ():
            activities.update({name: part[name] for name in part.keys() - {"timer"}})
        activities["timer"] = max(0.0, seconds - activities.total())
        yield Phase("hold", batch.start, seconds, activities, 0.0, *labels)
        limit = limits.site_round_trip + limits.compute_copy_seconds(batch.size)
        yield Phase("copies", batch.end, *batch.phases[0][1:], limit, *labels)
        seconds = max(0.0, receipt_times[lease_id] - batch.end)
        limit = limits.site_round_trip + limits.commit_seconds
        offline_seconds = measure_overlap(outages.get(box, []), batch.end, batch.end + seconds)
        activities = {"leader": seconds - offline_seconds, "offline box": offline_seconds}
        yield Phase("commit", batch.end + seconds, seconds, activities, limit, *labels)


def list_rounds(records: Records, limits: Limits) -> list[tuple[Span, list[Phase]]]:
    """Return each published round's last aggregation, and its phases with their total last."""
    due_times, publish_times, attempts = {}, {}, defaultdict(list)
    uncertain_ids, resumption_times, seal_times = [], {}, {}
    for span in sorted(records.spans["commit"], key=lambda item: item.start):
        for round_id, _, late_seconds in span.ordered:
            due_times.setdefault(round_id, span.start - late_seconds)
        for round_id in span.sealed:
            seal_times.setdefault(round_id, span.start)
        # A failed batch may have committed. If not, a later batch publishes its rounds again.
        uncertain_ids += span.published
        if not span.error:
            for round_id in span.published:
                publish_times.setdefault(round_id, span.end)
            resumption_times |= dict.fromkeys(uncertain_ids, span.end)
            uncertain_ids.clear()
    publish_times = resumption_times | publish_times
    for span in sorted(records.spans["round"], key=lambda item: item.start):
        attempts[span.round].append(span)
    rounds = []
    for round_id in due_times.keys() & publish_times.keys():
        due_time, publish_time = due_times[round_id], publish_times[round_id]
        spans = attempts[round_id]
        if successes := [x for x in spans if not x.error and x.end < publish_time]:
            span = successes[-1]
            parts = _list_seal_parts(due_time, seal_times.get(round_id), spans[0].start, span.start)
            seconds = publish_time - span.end
            parts += [*span.phases, ("commit", seconds, {"leader": seconds})]
            rounds.append((span, _create_round_phases(span, parts, publish_time, limits)))
    return sorted(rounds, key=lambda item: item[0].start)


def _list_seal_parts(
    due_time: float, seal_time: float | None, first_start_time: float, last_start_time: float
) -> list[tuple[str, float, Activities]]:
    """seal_time is None with one cell. The start times are those of the round's aggregations."""
    retry = {"retry": last_start_time - first_start_time}
    if seal_time is None:
        activities = {"leader": first_start_time - due_time} | retry
        return [("seal", last_start_time - due_time, activities)]
    seal_seconds = max(0.0, seal_time - due_time)
    activities = {"cells": first_start_time - seal_time} | retry
    return [
        ("seal", seal_seconds, {"leader": seal_seconds}),
        ("cells' parts", last_start_time - seal_time, activities),
    ]


def _create_round_phases(
    span: Span, parts: list[tuple[str, float, Activities]], publish_time: float, limits: Limits
) -> list[Phase]:
    stored_bytes = span.size + span.state_size + span.patch_size
    phase_limits = {
        "seal": limits.commit_seconds,
        # Each cell commits the seal, stores one sum and commits it, and then the root does.
        "cells' parts": 3 * limits.commit_seconds + limits.compute_copy_seconds(span.size),
        "partial sums": 0.0,  # All but the last sum can be added before the seal.
        "reduction": span.size / limits.link_rate,  # The reducer receives one total.
        "optimizer": stored_bytes / limits.add_rate + stored_bytes / limits.hash_rate,
        "copies": limits.compute_copy_seconds(stored_bytes),
        "commit": limits.commit_seconds,
    }
    labels, total = (span.machine, span.job), Counter[str]()
    phases = []
    for name, seconds, activities in parts:
        total.update(activities)
        phases.append(Phase(name, publish_time, seconds, activities, phase_limits[name], *labels))
    seconds, limit = sum(item.seconds for item in phases), sum(item.limit for item in phases)
    return [*phases, Phase("due to published", publish_time, seconds, total, limit, *labels)]


def iterate_server_phases(records: Records) -> Iterator[Phase]:
    """Yield each server's own operations, named by their program."""
    for name in ("model load", "batch", "request", "order", "repair", "commit"):
        for span in records.spans[name]:
            if span.type != "AggregateRound":
                subject = span.job or ("failed" if span.error else "")
                program = f"a cell's {span.program}" if span.cell else span.program
                label = f"{program}: {'part' if span.part else span.type or name}"
                yield Phase(label, span.end, *span.phases[0][1:], None, span.machine, subject)
