"""What a supervisor tells the operator. A forced recovery is advised only where it can help."""

from collections.abc import Mapping, Sequence

from lomara.consensus.peers import SupervisorStatus

# Starts the advice about an etcd that keeps exiting, which no further waiting resolves.
START_FAILURE_PREFIX = "etcd cannot run on "
_RECOVERY_COMMAND = "`lomara cluster recover --accept-data-loss`"


def describe_start_failure(name: str, failure: str) -> str:
    return f"{START_FAILURE_PREFIX}{name}, which does not vote: {failure}"


def describe_missing_nodes(missing: Sequence[str], statuses: Mapping[str, SupervisorStatus]) -> str:
    demoted_names = {status.demoted_name for status in statuses.values()}
    if len(demoted_names) == 1:  # The disks agree that it holds no write that the others lack.
        missing = [name for name in missing if name not in demoted_names] or missing
    names = ", ".join(missing)
    if all(status.may_bootstrap and status.has_seed for status in statuses.values()):
        return (
            f"no quorum: waiting for {names}, because a restored cluster forms when every "
            "coordinator has started. Start or reconnect them, or see their logs. Only if they are "
            f"lost, run {_RECOVERY_COMMAND}"
        )
    if all(status.may_bootstrap for status in statuses.values()):
        return (
            f"no quorum: waiting for {names}, because a new cluster forms when every coordinator "
            "has started. Start or reconnect them, or see their logs"
        )
    return (
        f"no quorum: waiting for {names}, whose disks may hold the latest writes. Start or "
        f"reconnect them, or see their logs. Only if they are lost, run {_choose_command(statuses)}"
    )


def describe_diverged_nodes(names: Sequence[str]) -> str:
    return (
        f"no quorum: the disks of {', '.join(names)} were written after a restore or a recovery "
        f"had discarded their history. To lose those writes, run {_RECOVERY_COMMAND}. To keep "
        "them and lose the other history, stop the other coordinators first"
    )


def describe_failed_cold_start(
    missing: Sequence[str], statuses: Mapping[str, SupervisorStatus]
) -> str:
    """`missing` names the nodes that did not report their disks."""
    failures = [
        describe_start_failure(
            name,
            f"its disk is unreadable ({status.disk_error}), and too few others are usable. Repair "
            f"it, and start every coordinator. Only if it is lost, run {_RECOVERY_COMMAND}",
        )
        for name, status in sorted(statuses.items())
        if status.disk_error
    ]
    failures += [
        describe_start_failure(name, status.failure)
        for name, status in sorted(statuses.items())
        if status.failure
    ]
    if failures:
        return "; ".join(failures)
    if missing:
        return describe_missing_nodes(missing, statuses)
    if all(status.may_bootstrap for status in statuses.values()):
        return "no quorum: the new cluster has not formed. Check the ports between the coordinators"
    return (
        "no quorum: the disks with the highest logs do not form a majority. Start every "
        "coordinator and check the ports between them; if that does not help, run "
        + _choose_command(statuses)
    )


def _choose_command(statuses: Mapping[str, SupervisorStatus]) -> str:
    has_log = any(status.has_log for status in statuses.values())
    return _RECOVERY_COMMAND if has_log else "`lomara restore`"
