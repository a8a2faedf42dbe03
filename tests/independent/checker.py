"""Checks a record against the promises. Each check yields one sentence for each violation."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from itertools import accumulate, pairwise

import numpy as np

from independent.arithmetic import check_noise, check_tensors
from independent.bulk_client import compute_digest
from independent.record import Lease, Record

ANSWER_HISTORY_LENGTH = 64
SHARE_WINDOW_SECONDS = 600.0
MIN_SHARE = 0.9


def find_violations(
    record: Record, checks: Sequence[Callable[[Record], Iterator[str]]] = ()
) -> dict[str, list[str]]:
    """Return the violations by the name of their check. `checks` defaults to CHECKS."""
    results = {check.__name__: list(check(record)) for check in checks or CHECKS}
    return {name: violations for name, violations in results.items() if violations}


def _group_leases(record: Record, get_key: Callable[[Lease], Hashable]) -> list[list[Lease]]:
    groups = defaultdict(list)
    for lease in record.leases.values():
        groups[get_key(lease)].append(lease)
    return list(groups.values())


def _list_published(record: Record) -> list[tuple[str, str, int]]:
    """Return (lease ID, task, version number) for every manifest entry."""
    return [
        (entry["lease"], task, version.info["number"])
        for task, versions in record.versions.items()
        for version in versions[1:]
        for entry in version.manifest["updates"]
    ]


def check_answers(record: Record) -> Iterator[str]:
    """An acknowledged lease gets no rejection, however old it is."""
    yield from record.protocol_errors
    yield from _check_forgotten_answers(record)
    for lease_id, lease in record.leases.items():
        end_time = lease.restore.time if lease.restore else math.inf
        answers = {answer for time, answer in lease.answers if time < end_time}
        if "receipt" in answers and len(answers) > 1:
            yield f"{lease_id} was answered {lease.answers}"
        if "receipt" in answers and not (lease.update and lease.is_valid):
            yield f"{lease_id} has a receipt without a valid update"
        if "invalid" in answers and lease.is_valid:
            yield f"the valid update of {lease_id} was rejected as invalid"


def _check_forgotten_answers(record: Record) -> Iterator[str]:
    """An answer is known until 64 later leases of its box have ended without a receipt."""
    for leases in _group_leases(record, lambda lease: (lease.box, lease.grant["history_id"])):
        sequences = {int(lease.grant["lease"].rpartition(":")[2]): lease for lease in leases}
        last_sequence, receipt_count = max(sequences), 0
        for sequence, lease in sorted(sequences.items(), reverse=True):
            failure_count = last_sequence - sequence - receipt_count
            if lease.is_forgotten and not lease.restore and failure_count < ANSWER_HISTORY_LENGTH:
                yield f"{lease.grant['lease']} was forgotten after {failure_count} later failures"
            receipt_count += any(answer == "receipt" for _, answer in lease.answers)


def check_exactly_once(record: Record) -> Iterator[str]:
    stored = Counter((lease_id, task) for lease_id, task, _ in _list_published(record))
    stored.update((lease_id, task) for task, ids in record.pending.items() for lease_id in ids)
    for lease_id, lease in record.leases.items():
        may_be_stored = lease.is_forgotten and not lease.answers
        if lease.restore:  # The backup can have an update whose receipt had not arrived.
            may_be_stored = lease.start_time < lease.restore.backup_end_time
        for task in lease.tasks:
            count = stored.pop((lease_id, task), 0)
            if count != (lease.receipt_time is not None) and not (may_be_stored and count == 1):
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
        if lease.receipt_time is not None:
            for task in lease.tasks:
                index = bisect.bisect(reads, lease.receipt_time, key=lambda read: read.start_time)
                versions = record.versions[task]
                missed = versions[numbers.get((lease_id, task), len(versions)) - 1].info
                if index < len(reads) and reads[index].cluster_time < missed["due_time"]:
                    yield f"{lease_id} missed {task} {missed['number']}, which was due later"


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
        # The model of a merged job is no task's version.
        if len(lease.tasks) == 1 and not lease.may_lose(lease.start_time):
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
            + [
                (lease.start_time, lease.base_version)
                for lease in leases
                if not lease.may_lose(lease.start_time)
            ]
        )
        maxima = list(accumulate((number for _, number in observations), max))
        for read in reads:
            floor = maxima[bisect.bisect(observations, (read.start_time, -1)) - 1]
            if read.versions[task][0] < floor:
                yield f"{read.node} gave {task} version {read.versions[task][0]} after {floor}"


def check_capacity(record: Record) -> Iterator[str]:
    """Judge each box at every grant and at every change of a slice."""
    for leases in _group_leases(record, lambda lease: lease.box):
        box, starts = leases[0].box, {lease.start_time: lease for lease in leases}
        held: list[Lease] = []
        for time in sorted({*starts, *(time for lease in leases for time, _ in lease.slices)}):
            held = [other for other in held if (other.end_time or math.inf) > time]
            if lease := starts.get(time):
                if any(task in other.tasks for other in held for task in lease.tasks):
                    yield f"{box} got {lease.grant['lease']} while it held a lease of {lease.tasks}"
                held.append(lease)
            running = [other for other in held if other.get_uplink_mbps(time)]
            totals = {
                "slot_count": sum(other.grant["slot_count"] for other in running),
                "compute_units": sum(other.grant["compute_units"] for other in running),
                "uplink_mbps": sum(other.get_uplink_mbps(time) for other in running),
                "max_suspended_leases": len(held) - len(running),
            }
            for key, total in totals.items():
                if total > record.capacity.get(key, 0) * (1 + 1e-6):
                    yield f"{box} held {key}={total} with {[item.grant['lease'] for item in held]}"


def check_minimum(record: Record) -> Iterator[str]:
    for task, versions in record.versions.items():
        for version in versions[1:]:
            minimum = record.get_spec(task, version.info["number"])["min_updates"]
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
        if times := [read.cluster_time for read in reads]:
            for task, versions in record.versions.items():
                for info in (version.info for version in versions):
                    node, number = info["node"], info["number"]
                    if node in fault.nodes and min(times) < info["publish_time"] < max(times):
                        yield f"{node} published {task} {number} while it was cut off"
        # A grant follows the release of the box's previous lease of that task.
        released = {}
        for lease_id, lease in record.leases.items():
            key = (lease.box, lease.tasks[0])
            is_inside = start < released.get(key, 0) and lease.start_time < end
            if is_inside and lease.grant["node"] in fault.nodes:
                yield f"{lease.grant['node']} granted {lease_id} while it was cut off"
            released[key] = lease.end_time or 0


def check_configs(record: Record) -> Iterator[str]:
    """A change from version n reaches exactly the leases on version n - 1 or later."""
    for lease_id, lease in record.leases.items():
        for task, config in zip(lease.tasks, lease.grant["configs"], strict=True):
            if config != record.get_spec(task, lease.base_version + 1).get("config", {}):
                yield f"{lease_id} on version {lease.base_version} of {task} has {config=}"


def check_sums(record: Record) -> Iterator[str]:
    """With min_sum_size, updates leave a site only in large sums that are equal or disjoint."""
    first_sums: dict[str, frozenset[str]] = {}
    for members in set(record.sums):
        leases = [record.leases[lease_id] for lease_id in members]
        if len({lease.site for lease in leases}) > 1:
            yield f"the sum of {sorted(members)} has several sites"
        min_size = record.min_sum_sizes.get(leases[0].site, 1)
        if len({lease.box for lease in leases}) < min_size:
            yield f"the sum of {sorted(members)} has fewer than {min_size} boxes"
        if min_size > 1:
            for lease_id in members:
                if (other := first_sums.setdefault(lease_id, members)) != members:
                    yield f"the sums of {sorted(members)} and {sorted(other)} overlap"
    for lease_id, lease in record.leases.items():
        is_private = record.min_sum_sizes.get(lease.site, 1) > 1
        if is_private and lease.receipt_time is not None and lease_id not in first_sums:
            yield f"{lease_id} reached the cluster outside a sum"


def _list_device_spans(lease: Lease, end_time: float) -> list[tuple[float, float]]:
    was_suspended = any(not mbps for _, mbps in lease.slices)
    if lease.outcome == "revoked" or (lease.outcome == "expired" and was_suspended):
        return []
    times = [lease.start_time, *(time for time, _ in lease.slices), lease.end_time or end_time]
    return [span for span in pairwise(times) if lease.get_uplink_mbps(span[0])]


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
    if len(starts) > 0:
        for task, spec in record.specs.items():
            spans = [
                span
                for lease in record.leases.values()
                if lease.tasks == [task]
                for span in _list_device_spans(lease, record.end_time)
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
    check_noise,
    check_configs,
    check_sums,
    check_versions,
    check_linearizability,
    check_capacity,
    check_minimum,
    check_minority,
    check_share,
)


def count_resumptions(record: Record) -> int:
    """Count the uploads that continued beyond their first byte after a restart of some nodes."""
    restarts = [fault for fault in record.faults if fault.action in ("kill", "power_loss")]
    return sum(
        offset > 0 and any(start_time < fault.start_time < end_time for fault in restarts)
        for lease in record.leases.values()
        for start_time, end_time, offset in lease.resumptions
    )
