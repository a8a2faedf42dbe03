"""Checks a record against the promises. Each check yields one sentence for each violation."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate

import numpy as np
from safetensors.numpy import load

from independent.bulk_client import compute_digest
from independent.record import Lease, Record

ANSWER_HISTORY_LENGTH = 64
SHARE_WINDOW_SECONDS = 600.0
MIN_SHARE = 0.9


def find_violations(record: Record) -> dict[str, list[str]]:
    """Return the violations by the name of their check."""
    results = {check.__name__: list(check(record)) for check in CHECKS}
    return {name: violations for name, violations in results.items() if violations}


def _group_by_box(record: Record) -> dict[str, list[Lease]]:
    groups = defaultdict(list)
    for lease in record.leases.values():
        groups[lease.box].append(lease)
    return groups


def _list_published(record: Record) -> list[tuple[str, str, int]]:
    """Return (lease ID, task, version number) for every manifest entry."""
    return [
        (entry["lease"], task, version.info["number"])
        for task, versions in record.versions.items()
        for version in versions[1:]
        for entry in version.manifest["updates"]
    ]


def check_answers(record: Record) -> Iterator[str]:
    """A lease has one answer, until 64 later leases of its box have ended without a receipt."""
    yield from record.protocol_errors
    for leases in _group_by_box(record).values():
        sequences = {int(lease.grant["lease"].rpartition(":")[2]): lease for lease in leases}
        last_sequence, receipt_count = max(sequences), 0
        for sequence, lease in sorted(sequences.items(), reverse=True):
            answers = {answer for _, answer in lease.answers}
            if last_sequence - sequence - receipt_count >= ANSWER_HISTORY_LENGTH:
                answers.discard("not_found")
            receipt_count += "receipt" in answers
            if "receipt" in answers and len(answers) > 1:
                yield f"{lease.grant['lease']} was answered {lease.answers}"
            if "receipt" in answers and not (lease.update and lease.is_valid):
                yield f"{lease.grant['lease']} has a receipt without a valid update"
            if "invalid" in answers and lease.is_valid:
                yield f"the valid update of {lease.grant['lease']} was rejected as invalid"


def check_exactly_once(record: Record) -> Iterator[str]:
    stored = Counter((lease_id, task) for lease_id, task, _ in _list_published(record))
    stored.update((lease_id, task) for task, ids in record.pending.items() for lease_id in ids)
    for lease_id, lease in record.leases.items():
        is_forgotten = {answer for _, answer in lease.answers} == {"not_found"}
        for task in lease.tasks:
            count = stored.pop((lease_id, task), 0)
            if count != (lease.receipt_time is not None) and not (is_forgotten and count == 1):
                yield f"{task} stores {lease_id} {count} times; its answers were {lease.answers}"
    for lease_id, task in stored:
        yield f"{task} stores {lease_id}, which no box ran for it"


def check_inclusion_deadline(record: Record) -> Iterator[str]:
    """An update acknowledged before a round is due is in that version or an earlier one.

    A read that starts after a receipt bounds the cluster time of the acknowledgment from above.
    """
    reads = sorted(record.reads, key=lambda read: read.start_time)
    numbers = {(lease_id, task): number for lease_id, task, number in _list_published(record)}
    for lease_id, lease in record.leases.items():
        for task in lease.tasks if lease.receipt_time is not None else ():
            index = bisect.bisect(reads, lease.receipt_time, key=lambda read: read.start_time)
            versions = record.versions[task]
            missed = versions[numbers.get((lease_id, task), len(versions)) - 1].info
            if index < len(reads) and reads[index].cluster_time < missed["due_time"]:
                yield f"{lease_id} missed {task} {missed['number']}, which was due later"


def check_tensors(record: Record) -> Iterator[str]:
    """Recompute each version from its predecessor and the bytes that the boxes sent."""
    for task, versions in record.versions.items():
        spec = record.specs[task]
        if versions[0].model != record.initial_models[task]:
            yield f"version 0 of {task} is not the initial model"
        for number, version in enumerate(versions[1:], 1):
            base = load(versions[number - 1].model)
            totals = {name: np.zeros(tensor.shape) for name, tensor in base.items()}
            divisor = 0
            for entry in version.manifest["updates"]:
                lease = record.leases.get(entry["lease"])
                if lease is None or not lease.update or task not in lease.tasks:
                    continue  # check_exactly_once reports it.
                staleness = number - 1 - lease.base_version
                sample_count = min(lease.sample_count, spec["max_sample_count"])
                weight = sample_count / math.sqrt(1 + max(staleness, 0))
                if not 0 <= staleness <= spec["max_staleness"]:
                    yield f"{entry['lease']} is in version {number} with {staleness=}"
                if not math.isclose(weight, entry["weight"]):
                    yield f"{entry} should have {weight=}"
                divisor += sample_count
                deltas = load(lease.update.generate_bytes())
                for name, total in totals.items():
                    delta = deltas[name if name in deltas else f"{task}/{name}"]
                    total += weight * delta.astype(np.float64)
            tensors = load(version.model)
            if tensors.keys() != base.keys():
                yield f"version {number} of {task} has the tensors {sorted(tensors)}"
                continue
            for name, tensor in tensors.items():
                error = np.abs(tensor - (base[name] + totals[name] / max(divisor, 1))).max()
                tolerance = 0.5 + 1e-6 if tensor.dtype.kind == "i" else 1e-5
                if tensor.dtype != base[name].dtype or not error <= tolerance:
                    yield f"{name} in version {number} of {task} is off by {error}"


def check_versions(record: Record) -> Iterator[str]:
    """Versions are gapless, and every reader and box saw the final bytes of each."""
    digests = {}
    for task, versions in record.versions.items():
        for index, version in enumerate(versions):
            digests[task, index] = compute_digest(version.model)
            if (version.info["number"], version.info["digest"]) != (index, digests[task, index]):
                yield f"version {index} of {task} is listed as {version.info}"
    seen = {(task, *version) for read in record.reads for task, version in read.versions.items()}
    for lease in record.leases.values():
        if lease.download_digest not in ("", lease.grant["model_digest"]):
            yield f"{lease.grant['lease']} downloaded a model with another digest"
        if len(lease.tasks) == 1:  # The model of a merged job is no task's version.
            seen.add((lease.tasks[0], lease.base_version, lease.grant["model_digest"]))
    for task, number, digest in seen:
        if digests.get((task, number)) != digest:
            yield f"version {number} of {task} was seen with another digest, {digest}"


def check_linearizability(record: Record) -> Iterator[str]:
    """No read returns less than any reader or box had seen before the read started."""
    for task in record.specs:
        reads = [read for read in record.reads if task in read.versions]
        leases = [lease for lease in record.leases.values() if task in lease.tasks]
        observations = sorted(
            [(-math.inf, 0)]
            + [(read.end_time, read.versions[task][0]) for read in reads]
            + [(lease.start_time, lease.base_version) for lease in leases]
        )
        maxima = list(accumulate((number for _, number in observations), max))
        for read in reads:
            floor = maxima[bisect.bisect(observations, (read.start_time, -1)) - 1]
            if read.versions[task][0] < floor:
                yield f"{read.node} gave {task} version {read.versions[task][0]} after {floor}"


def check_capacity(record: Record) -> Iterator[str]:
    for box, leases in _group_by_box(record).items():
        held: list[Lease] = []
        for lease in sorted(leases, key=lambda lease: lease.start_time):
            held = [other for other in held if (other.end_time or math.inf) > lease.start_time]
            if any(task in other.tasks for other in held for task in lease.tasks):
                yield f"{box} got {lease.grant['lease']} while it held a lease of {lease.tasks}"
            held.append(lease)
            for key in ("slot_count", "compute_units", "uplink_mbps"):
                total = sum(other.grant[key] for other in held)
                if total > record.capacity[key] * (1 + 1e-6):
                    yield f"{box} held {key}={total} with {lease.grant['lease']}"


def check_minimum(record: Record) -> Iterator[str]:
    for task, versions in record.versions.items():
        minimum = record.specs[task]["min_updates"]
        for version in versions[1:]:
            entries = [entry for entry in version.manifest["updates"] if entry["sample_count"] > 0]
            box_count = len({entry["lease"].rpartition(":")[0] for entry in entries})
            if box_count < minimum:
                yield f"version {version.info['number']} of {task} has {box_count=}"
    acknowledged = Counter(
        (lease.box, task, lease.base_version)
        for lease in record.leases.values()
        for task in lease.tasks
        if lease.receipt_time is not None
    )
    for key, count in acknowledged.items():
        if count > 1:
            yield f"(box, task, base version) = {key} has {count} acknowledged updates"


def check_minority(record: Record) -> Iterator[str]:
    """A cut-off node answers no read, grants no lease and publishes no version.

    Only causality dates an event, so an old message that arrives late is no violation.
    """
    for fault in record.faults:
        if fault.action != "partition":
            continue
        start, end = fault.start_time, fault.end_time
        reads = [read for read in record.reads if start < read.start_time and read.end_time < end]
        for read in reads:
            if read.node in fault.nodes:
                yield f"{read.node} answered a read while it was cut off"
        times = [read.cluster_time for read in reads]
        for task, versions in record.versions.items() if times else ():
            for info in (version.info for version in versions):
                if info["node"] in fault.nodes and min(times) < info["publish_time"] < max(times):
                    yield f"{info['node']} published {task} {info['number']} while it was cut off"
        # A grant follows the release of the box's previous lease of that task.
        released = {}
        for lease_id, lease in record.leases.items():
            key = (lease.box, lease.tasks[0])
            is_inside = start < released.get(key, 0) and lease.start_time < end
            if is_inside and lease.grant["node"] in fault.nodes:
                yield f"{lease.grant['node']} granted {lease_id} while it was cut off"
            released[key] = lease.end_time or 0


def compute_worst_shares(record: Record) -> dict[str, float]:
    """Return each task's least share over all windows, or nothing for a shorter run.

    This holds for the scenarios here: tenants have equal weights, boxes are alike and never
    offline, and every task can use its whole weighted share.
    """
    starts = np.arange(record.start_time, record.end_time - SHARE_WINDOW_SECONDS, 1.0)[:, None]
    tenant_totals: Counter[str] = Counter()
    for spec in record.specs.values():
        tenant_totals[spec["tenant"]] += spec["weight"]
    tenant_slot_count = record.box_count * record.capacity["slot_count"] / len(tenant_totals)
    shares = {}
    for task, spec in record.specs.items() if len(starts) else ():
        spans = [
            (lease.start_time, lease.end_time or record.end_time)
            for lease in record.leases.values()
            if lease.tasks == [task] and lease.outcome != "revoked"
        ]
        clipped = np.clip(np.reshape(spans, (1, -1)), starts, starts + SHARE_WINDOW_SECONDS)
        seconds = (clipped[:, 1::2] - clipped[:, ::2]).sum(axis=1).min()
        entitlement = tenant_slot_count * spec["weight"] / tenant_totals[spec["tenant"]]
        shares[task] = float(seconds / (entitlement * SHARE_WINDOW_SECONDS))
    return shares


def check_share(record: Record) -> Iterator[str]:
    for task, share in compute_worst_shares(record).items():
        if share < MIN_SHARE:
            yield f"{task} got {share:.3f} of its share in one window"


CHECKS = (
    check_answers,
    check_exactly_once,
    check_inclusion_deadline,
    check_tensors,
    check_versions,
    check_linearizability,
    check_capacity,
    check_minimum,
    check_minority,
    check_share,
)
