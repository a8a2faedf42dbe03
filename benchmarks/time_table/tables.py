"""Print a run's tables as Markdown."""

import gc
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain, pairwise
from pathlib import Path
from typing import Any

import numpy as np
from phases import (
    LARGE_MODEL_BYTES,
    LEASE_PHASE_NAMES,
    Limits,
    Phase,
    index_intervals,
    index_suspensions,
    iterate_box_phases,
    iterate_server_phases,
    iterate_update_phases,
    list_rounds,
    measure_overlap,
)
from records import Machine, Records, Span, load_records
from roles import measure_roles

TIMELINE_STEP_SECONDS = 30
SLOW_ROUND_COUNT = 6
MIN_LISTED_SHARE = 0.03
MIN_OPERATION_COUNT = 5
# The least CPU seconds a GB to receive an update with TLS on OpenSSL 3.0 (1.10), send its copy
# (0.93), receive that (1.10) and write both (0.11 each). Decoding is not included.
CORE_SECONDS_PER_UPDATE_GB = 3.35
ACTIVITY_LABELS = {"computing": "computing", "network": "sending", "disk": "disk"}


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")


def format_seconds(*values: float) -> str:
    """Keep two or three significant digits."""
    return " / ".join(f"{x:.{0 if x >= 99.5 else 1 if x >= 1 else 2}f}" for x in values)


def describe_activities(phases: Sequence[Phase]) -> str:
    total_seconds, seconds = sum(phase.seconds for phase in phases), Counter[str]()
    for phase in phases:
        seconds.update(phase.activities)
    seconds["other"] = total_seconds - seconds.total()
    return ", ".join(
        f"{ACTIVITY_LABELS.get(name, f'*{name}*')} {100 * value / total_seconds:.0f}"
        for name, value in seconds.most_common()
        if value >= MIN_LISTED_SHARE * total_seconds > 0
    )


def describe_commonest(labels: Sequence[str]) -> str:
    label, count = Counter(labels).most_common(1)[0]
    if len(labels) == 1:
        return label
    return f"{label} {100 * count / len(labels):.0f}" if label and count > len(labels) / 5 else ""


def create_phase_row(name: str, phases: list[Phase]) -> list[object]:
    phases = sorted(phases, key=lambda phase: phase.seconds)
    slowest = phases[len(phases) * 99 // 100 :]
    by_machine = defaultdict(list)
    for phase in phases:
        by_machine[phase.machine].append(phase.seconds)
    means = [sum(values) / len(values) for values in by_machine.values()]
    limits = [phase.limit for phase in phases if phase.limit is not None]
    labels = ([phase.subject for phase in slowest], [phase.machine for phase in slowest])
    return [
        name,
        f"{len(phases):,}",
        format_seconds(np.median(limits)) if limits else "",
        format_seconds(*np.percentile([phase.seconds for phase in phases], [50, 90, 99, 100])),
        format_seconds(*np.percentile(means, [50, 90, 100])),
        describe_activities(phases[: max(1, len(phases) * 9 // 10)]),
        "; ".join(filter(None, [describe_activities(slowest), *map(describe_commonest, labels)])),
    ]


def print_phases(title: str, phases: Iterable[Phase], min_count: int = 1) -> None:
    by_name = defaultdict(list)
    for phase in phases:
        by_name[phase.name].append(phase)
    header = ["Phase", "Count", "Limit, s", "Half / 90% / 99% / last, s"]
    header += ["Machines' means: half / 90% / last", "Up to the 90%, in %", "The slowest 1%, in %"]
    rows = (create_phase_row(*item) for item in by_name.items() if len(item[1]) >= min_count)
    print_table(title, header, rows)


def print_slow_rounds(rounds: list[tuple[Span, list[Phase]]]) -> None:
    rows = []
    for span, phases in sorted(rounds, key=lambda item: -item[1][-1].seconds)[:SLOW_ROUND_COUNT]:
        total = phases[-1]
        row = [f"{span.job}, {span.size / 1e6:.0f} MB", span.machine]
        row += [f"{total.end - total.seconds:.0f}", format_seconds(total.seconds, total.limit)]
        row += [format_seconds(*(x.seconds for x in phases[:-1])), describe_activities([total])]
        rows.append(row)
    header = ["Task", "Reducer", "Due at, s", "Lag / limit, s", "Its phases, s", "In %"]
    print_table("The slowest rounds", header, rows)


def list_rates(samples: list[dict[str, Any]], counter: str) -> list[float]:
    return [(b[counter] - a[counter]) / (b["time"] - a["time"]) for a, b in pairwise(samples)]


def measure_processes(samples: list[dict[str, Any]]) -> tuple[Counter[str], dict[str, Any]]:
    """Return cores by kind of process, and the running and queued share of its busiest loop."""
    seconds = samples[-1]["time"] - samples[0]["time"]
    firsts, lasts, cores, loops = {}, {}, Counter[str](), {}
    for sample in samples:
        lasts |= sample["processes"]
        firsts = sample["processes"] | firsts
    for pid, (kind, _, *values) in lasts.items():
        cpu, running, queued = (np.array(values) - firsts[pid][2:]) / seconds
        cores[kind] += cpu
        loops[kind] = max(loops.get(kind, (0, 0)), (running, queued))
    return cores, loops


def create_machine_row(machine: Machine, samples: list[dict[str, Any]]) -> list[object]:
    first, last, hardware = samples[0], samples[-1], machine.hardware
    cpu = {
        x: (last["cpu"][x] - first["cpu"][x]) / (last["time"] - first["time"]) for x in last["cpu"]
    }
    used_cores = sum(cpu[name] for name in ("user", "nice", "system", "irq", "softirq"))
    cores, loops = measure_processes(samples)
    kinds = [kind for kind in cores if kind != "other"]
    parts = [f"{kind} {cores[kind]:.1f}" for kind in sorted(kinds)]
    parts.append(f"other {used_cores - sum(cores[kind] for kind in kinds):.1f}")
    links = [
        f"{np.mean(rates) / 1e6:.0f} / {max(rates) / 1e6:.0f}"
        + (f" / {hardware[name] / 1e6:.0f}" if name in hardware else "")
        for counter, name in (("received_bytes", "receive_rate"), ("sent_bytes", "send_rate"))
        for rates in [list_rates(samples, counter)]
    ]
    disk = [np.mean(list_rates(samples, name)) / 1e6 for name in ("written_bytes", "read_bytes")]
    return [
        machine.name,
        f"{used_cores:.1f} / {cpu['steal']:.1f} / {hardware['core_count']}",
        ", ".join(parts),
        "{:.0%} / {:.0%}".format(*max(loops[kind] for kind in kinds)) if kinds else "",
        *links,
        f"{disk[0]:.0f} / {disk[1]:.0f} / {hardware['disk_rate'] / 1e6:.0f}",
        f"{np.mean(list_rates(samples, 'disk_seconds')):.0%}",
    ]


def print_machines(records: Records, start: float, end: float) -> None:
    header = ["Machine", "Cores: used / stolen / all", "Of the used"]
    header += ["Busiest loop: running / queued", "Received MB/s: mean / peak / limit", "Sent"]
    header += ["Disk MB/s: written / read / limit", "Disk busy"]
    pairs = [(machine, machine.list_samples(start, end)) for machine in records.machines]
    print_table("Machines", header, (create_machine_row(*x) for x in pairs if len(x[1]) > 2))


def print_roles(records: Records, start: float, end: float) -> None:
    receipt_count, rows = max(1, records.count_events("ack", start, end)), []
    for role, usage in sorted(measure_roles(records, start, end).items()):
        cpu, running, queued = np.sum(usage.counters, axis=0) / sum(usage.seconds)
        process_count = sum(usage.seconds) / (end - start)
        cores = np.array(usage.counters)[:, 0] / usage.seconds
        row = [role, f"{process_count:.1f}", f"{cpu * process_count:.2f}"]
        row += [f"{1000 * cpu * sum(usage.seconds) / receipt_count:.3f}"]
        row += ["{:.2f} / {:.2f} / {:.2f}".format(*np.percentile(cores, [50, 90, 100]))]
        rows.append([*row, f"{running:.0%} / {queued:.0%}"])
    header = ["Role", "Processes", "Cores", "CPU ms a receipt"]
    header += ["One's cores in 2 s: half / 90% / last", "Its loop: running / queued"]
    print_table("Roles", header, rows)


def print_traffic(records: Records, start: float, end: float) -> None:
    received, sent = Counter[str](), Counter[str]()
    for name in ("request", "order", "repair", "batch", "update"):
        for span in records.list_spans(name, start, end):
            # A sum is sampled if any of its updates is.
            weight = 1 / (1 - (1 - 1 / records.sample_interval) ** max(1, len(span.leases)))
            weight = 1 if span.part else weight
            received[span.type or name] += weight * span.received
            sent[span.type or name] += weight * span.sent
    rows = [
        [name, *(f"{counts[name] / (end - start) / 1e6:.0f}" for counts in (received, sent))]
        for name, size in (received + sent).most_common()
        if size > (end - start) * 1e6
    ]
    print_table("The aggregators' traffic", ["Operation", "Received, MB/s", "Sent, MB/s"], rows)


def print_totals(records: Records, start: float, end: float) -> None:
    events, seconds = records.events, end - start
    acknowledged = {event["lease"] for event in events["ack"]}
    ends = [event for event in events["lease_end"] if start <= event["time"] < end]
    outcomes = Counter(event["outcome"] for event in ends)
    uploads = [event for event in ends if event["outcome"] == "uploaded"]
    update_bytes = records.sample_interval * sum(x.get("upload_bytes", 0) for x in uploads)
    hardware = [
        machine.hardware
        for machine in records.machines
        if "aggregator" in machine.programs and len(machine.list_samples(start, end)) > seconds / 8
    ]
    link_rate, disk_rate, core_count = (
        sum(item[name] for item in hardware) for name in ("receive_rate", "disk_rate", "core_count")
    )
    limits = (
        2 * update_bytes / link_rate,
        2 * update_bytes / disk_rate,
        CORE_SECONDS_PER_UPDATE_GB * update_bytes / 1e9 / core_count,
    )
    lags = [x["time"] - x["due_time"] for x in events["version"] if start <= x["time"] < end]
    rows = [
        ["Receipts a second", f"{records.count_events('ack', start, end) / seconds:.0f}"],
        ["Versions that the driver read", len(lags)],
        [
            "Their lag, s: half / 90% / last",
            format_seconds(*np.percentile(lags or 0, [50, 90, 100])),
        ],
        ["Traced boxes", f"1 in {records.sample_interval}"],
        ["Ended leases", ", ".join(f"{count:,} {name}" for name, count in outcomes.most_common())],
        ["Uploaded, but no receipt", sum(item["lease"] not in acknowledged for item in uploads)],
        ["Uploaded, MB/s", f"{update_bytes / seconds / 1e6:.0f}"],
        ["Online slots' time, in %", describe_slot_time(records, start, end)],
        ["Least s for two copies: links / disks / cores", format_seconds(*limits)],
    ]
    print_table("Totals", ["", f"{seconds:.0f} s"], rows)


def describe_slot_time(records: Records, start: float, end: float) -> str:
    """A suspended lease holds no slot."""
    ups = records.events["box_up"]
    online_intervals = index_intervals(ups, records.events["box_down"], "box")
    online_seconds = sum(
        slot_count * measure_overlap(online_intervals[box], start, end)
        for box, slot_count in {event["box"]: event["slot_count"] for event in ups}.items()
    )
    slot_counts = {event["lease"]: event["slot_count"] for event in records.events["lease_start"]}
    seconds, suspensions = Counter[str](), index_suspensions(records)
    for span in records.spans["lease"]:
        time = span.start
        for name, phase_seconds, _ in span.phases:
            left, right = max(start, time), min(end, time := time + phase_seconds)
            if left < right:
                suspended = measure_overlap(suspensions.get(span.lease, []), left, right)
                seconds[name] += slot_counts.get(span.lease, 1) * (right - left - suspended)
    seconds["no lease"] = online_seconds - seconds.total()
    return ", ".join(f"{name} {100 * x / online_seconds:.1f}" for name, x in seconds.most_common())


def create_timeline_row(records: Records, start: float, end: float) -> list[object]:
    commits = [span for span in records.list_spans("commit", start, end) if not span.error]
    commit_times = {span.cell: [start, end] for span in records.spans["commit"]}
    for span in commits:
        commit_times[span.cell].append(span.end)
    gaps = {cell: max(np.diff(sorted(times))) for cell, times in commit_times.items()}
    direct_updates = [x for x in records.list_spans("update", start, end) if x.program != "gateway"]
    samples = [x.list_samples(start, end) for x in records.machines if x.is_central]
    samples = [items for items in samples if len(items) > 2]
    round_trips = [ms for sample in chain(*samples) for ms in sample["round_trips_ms"]]
    received_rates = [np.mean(list_rates(items, "received_bytes")) / 1e6 for items in samples]
    return [
        f"{start:.0f}",
        f"{records.count_events('lease_start', start, end) / (end - start):.0f}",
        f"{records.count_events('ack', start, end) / (end - start):.0f}",
        f"{records.sample_interval * len(direct_updates) / (end - start):.0f}",
        len({(span.cell, span.epoch) for span in commits}),
        format_seconds(gaps[0], max(gaps.values())),
        "{:.0f} / {:.0f} / {:.0f}".format(*np.percentile(round_trips or [0], [50, 99, 100])),
        f"{sum(received_rates):.0f} / {max(received_rates, default=0):.0f}",
        f"{min((x['free_disk_bytes'] for x in chain(*samples)), default=0) / 1e9:.0f}",
    ]


def print_timeline(records: Records, end: float) -> None:
    header = ["From, s", "Grants a second", "Receipts", "Updates past the gateways"]
    header += ["Epochs of all cells", "Longest gap in commits, s: the root / any cell"]
    header += ["Coordinators' round trip, ms: half / 99% / last"]
    header += ["The centre receives, MB/s: all / busiest", "Least free disk, GB"]
    times = range(0, int(end) + 1, TIMELINE_STEP_SECONDS)
    print_table("Timeline", header, (create_timeline_row(records, *x) for x in pairwise(times)))


def print_tables(
    directory: Path, start_time: float, periods: list[list[float]], site_round_trip: float
) -> None:
    """A phase belongs to the period in which it ended, and a round's to that of its publication."""
    gc.disable()  # Its passes over millions of live records would take most of the time.
    records = load_records(directory, start_time)
    limits = Limits(records, site_round_trip)
    lease_phases = [*iterate_box_phases(records, limits), *iterate_update_phases(records, limits)]
    lease_phases.sort(key=lambda phase: LEASE_PHASE_NAMES.index(phase.name))
    server_phases = sorted(iterate_server_phases(records), key=lambda phase: phase.name)
    rounds = list_rounds(records, limits)
    for start, end in periods:
        print(f"\n## From {start:g} to {end:g} s")
        print_totals(records, start, end)
        print_phases("A lease", (x for x in lease_phases if start <= x.end < end))
        published = [item for item in rounds if start <= item[1][-1].end < end]
        for title, is_large in (("A large model's round", True), ("Another round", False)):
            parts = [x for span, x in published if (span.size >= LARGE_MODEL_BYTES) == is_large]
            print_phases(title, chain(*parts))
        print_slow_rounds(published)
        operations = (x for x in server_phases if start <= x.end < end)
        print_phases("The servers' operations", operations, MIN_OPERATION_COUNT)
        print_traffic(records, start, end)
        print_roles(records, start, end)
        print_machines(records, start, end)
    print("\n## The whole run")
    print_timeline(records, max(end for _, end in periods))
