"""Decides from which access records a restore takes its rules, and whether they are current."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from lomara.config import CLUSTER_FILE_NAME
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT
from lomara.core.cluster.access_record import (
    ACCESS_RECORD_FILE_NAME,
    AccessRecord,
    AccessRules,
    LogPosition,
    apply_access_rules,
    copy_access_rules,
    merge_concurrent_rules,
    merge_earlier_rules,
)
from lomara.core.state import ClusterState
from lomara.deployment.initialize import ClusterDirectory
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import CREATE_SNAPSHOT
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import CLOCK_SKEW_ALLOWANCE, load_certificates
from lomara.security.identity import Identity

Value = TypeVar("Value")


class LastRestore(msgspec.Struct):
    """authority/last-restore.json."""

    record: AccessRecord  # The rules with which the restored history began.
    merged_records: dict[str, AccessRecord]  # The latest that they include of each history.

    def includes_record(self, record: AccessRecord) -> bool:
        merged = self.merged_records.get(_get_history_key(record))
        return merged is not None and (
            record.position <= merged.position or record.rules == merged.rules
        )


class RestoredAccess:
    def __init__(self, state: ClusterState, directory: ClusterDirectory) -> None:
        """`state` is the backup's."""
        self._state = state
        self._directory = directory
        self._cluster = cluster = directory.load_config()
        self._path = directory.authority_directory / "last-restore.json"
        self._last_restore = _load_json(self._path, LastRestore)
        self._records: dict[str, AccessRecord] = {}
        for node in cluster.coordinators:
            path = directory.get_node_directory(node.name) / ACCESS_RECORD_FILE_NAME
            if record := _load_json(path, AccessRecord):
                self._records[node.name] = record
        cluster_id, start_time = find_backup_start(state)
        if cluster_id or self._last_restore:  # Then the earlier release's records precede these.
            self._records = {name: x for name, x in self._records.items() if x.cluster_id}
        if not cluster_id and _is_authority_older(state, directory):
            cluster_id = cluster.cluster_id
        position = LogPosition(state.epoch, state.time)
        rules = copy_access_rules(state)
        self._backup = AccessRecord(1, state.wall_time, rules, cluster_id, position)
        self._backup_start_time = start_time
        self._sources = self._list_sources()

    @property
    def max_epoch(self) -> int:
        return max(record.position.epoch for record in (self._backup, *self._sources))

    def _list_sources(self) -> list[AccessRecord]:
        """Return each history's latest record that no restore has merged, the current one last."""
        records = [self._backup, *(x for x in self._records.values() if x.cluster_id)]
        records = [x for x in records if not self._is_recovered(x, records)]
        if last := self._last_restore:
            records = [record for record in records if not last.includes_record(record)]
            if not any(self._is_own(x) and x.position > last.record.position for x in records):
                records.append(last.record)
        records.sort(key=lambda record: record.position)
        latest = {_get_history_key(record): record for record in records}
        sources = sorted(latest.values(), key=lambda x: (self._is_own(x), x.position))
        if self._backup in sources and (diverged := self._find_diverged_record(records)):
            sources.insert(sources.index(self._backup) + 1, diverged)
        return sources

    def _find_diverged_record(self, records: list[AccessRecord]) -> AccessRecord | None:
        """Return the last of the sorted records with the backup's key, if it may have diverged.

        An earlier release gave each restore of one backup the same epochs, and so the same key.
        """
        key, backup = _get_history_key(self._backup), self._backup
        others = [x for x in records if x is not backup and _get_history_key(x) == key]
        if not others or backup.position.epoch < RECOVERY_EPOCH_INCREMENT:
            return None
        record = others[-1]
        if self._backup_start_time:  # Within one history, a lower epoch has no later time.
            is_later = record.position.time >= self._backup_start_time
            return record if is_later and record.position.epoch < backup.position.epoch else None
        # An earlier release took the backup, before the record or during a rolling upgrade.
        # Either can be the later one, so a token must be valid in both.
        digests = [x for x in record.rules.token_digests if x in backup.rules.token_digests]
        return replace(record, rules=replace(record.rules, token_digests=digests))

    def _is_recovered(self, record: AccessRecord, others: list[AccessRecord]) -> bool:
        """Whether a forced recovery continued from a later state of the record's history."""
        merged = self._last_restore.merged_records.values() if self._last_restore else ()
        return any(
            epoch // RECOVERY_EPOCH_INCREMENT == record.position.epoch // RECOVERY_EPOCH_INCREMENT
            and record.position < LogPosition(epoch, time)
            for other in (*others, *merged)
            if other.cluster_id == record.cluster_id
            for epoch, time in other.recovered_positions
        )

    def _is_own(self, record: AccessRecord) -> bool:
        return record.cluster_id == self._cluster.cluster_id

    def _list_missing_names(self) -> list[str]:
        """Return the coordinators that lack a record of the current history."""
        key = _get_history_key(self._sources[-1])
        names = [
            name
            for name, record in self._records.items()
            if not record.cluster_id or _get_history_key(record) == key
        ]
        if key == _get_history_key(self._backup) and all(
            self._records[name].position.time < self._backup_start_time for name in names
        ):
            names = []  # A majority saved a record for the backup, so these were copied earlier.
        return [node.name for node in self._cluster.coordinators if node.name not in names]

    def _lacks_removal(self) -> bool:
        """Records from before a node's removal may be those of a minority of the earlier nodes."""
        serials = set(self._cluster.revoked_node_serials or ())
        names = self._records.keys() - self._list_missing_names()
        records = [self._records[name] for name in names]
        return bool(records) and not any(serials.issubset(x.revoked_node_serials) for x in records)

    def _has_majority(self) -> bool:
        """A minority can have been down or cut off at the last revocation."""
        if self._lacks_removal():
            return not self._list_missing_names()
        return 2 * len(self._list_missing_names()) < len(self._cluster.coordinators)

    def check_records(self) -> None:
        """Raise `conflict` if the restore could undo a confirmed restriction."""
        if self._is_own(self._sources[-1]) and not self._has_majority():
            requirement = "a majority is needed"
            if self._lacks_removal():
                requirement += " (all, unless one was saved after the last removal of a node)"
            note = (
                " A file from before the last restore does not count. If no node has started "
                "since that restore, that option loses no revocation."
            )
            raise LomaraError(
                "conflict",
                "the backup lacks later revocations and site rules. Copy "
                f"{ACCESS_RECORD_FILE_NAME} from the node directory on each coordinator's machine "
                f"to {self._directory.get_node_directory('NAME')}; {requirement}, and it is "
                f"missing or outdated for {', '.join(self._list_missing_names())}. If those files "
                "are lost, restore into a new cluster from `lomara init`, or pass "
                "--accept-lost-revocations and repeat every later revocation."
                + (note if self._last_restore else ""),
            )

    def check_node_list(self) -> None:
        """Raise `conflict` if the restore would undo a change of the nodes."""
        for name, record in self._records.items():
            if self._is_own(record) and (change := self._describe_missing_change(record)):
                raise LomaraError(
                    "conflict",
                    f"{self._directory.path / CLUSTER_FILE_NAME} lacks {change}. Use the current "
                    "cluster directory, or copy that file from the node directory on the machine "
                    f"of {name}",
                )

    def _describe_missing_change(self, record: AccessRecord) -> str:
        """Return "" unless the record was saved with a later node list than the directory's."""
        serials = set(self._cluster.revoked_node_serials or ())
        if not serials.issuperset(record.revoked_node_serials):
            return "the removal, replacement or addition of a node"
        added_names = set(record.node_names).difference(node.name for node in self._cluster.nodes)
        if added_names and serials == set(record.revoked_node_serials):
            return f"the added nodes {', '.join(sorted(added_names))}"
        return ""

    def _merge_rules(self) -> AccessRules:
        rules, last = self._sources[-1].rules, self._last_restore
        for other in self._sources[:-1]:
            base = AccessRules({}, {}, {}, [])
            if last:
                base = last.merged_records.get(_get_history_key(other), last.record).rules
            rules = merge_concurrent_rules(rules, other.rules, base)
        if legacy_records := [x for x in self._records.values() if not x.cluster_id]:
            latest = max(legacy_records, key=lambda record: record.wall_time)
            if self._sources == [self._backup] and latest.wall_time >= self._backup.wall_time:
                rules = latest.rules
            else:  # The clock may have been set back, or the coordinators were being upgraded.
                rules = merge_concurrent_rules(rules, latest.rules, self._backup.rules)
            for record in legacy_records:
                rules = merge_earlier_rules(rules, record.rules)
        return rules if self._has_majority() else replace(rules, token_digests=[])

    def is_revocation_in_force(self, identity: Identity) -> bool:
        """Return whether this cluster refused `identity` when it was stopped."""
        is_own = self._is_own(self._sources[-1])
        return is_own and identity.is_revoked(self._merge_rules().revoked)

    def update_state(self, cell_states: Sequence[ClusterState] = ()) -> None:
        """The other cells get the rules too, because they serve boxes before the root leads."""
        root = self._state
        apply_access_rules(root, self._merge_rules())
        rules = replace(copy_access_rules(root), token_digests=[], user_names=[])
        for state in cell_states:
            sites = [
                site for site in rules.gateway_sites if state.get_site_cell(site) == state.cell
            ]
            sizes = {site: root.gateway_sites.pop(site, 1) for site in sites}
            apply_access_rules(state, replace(rules, gateway_sites=sizes))

    def save_restore(self, epoch: int) -> None:
        """Record that the updated state begins a history at `epoch`."""
        merged = dict(self._last_restore.merged_records) if self._last_restore else {}
        merged |= {_get_history_key(source): source for source in self._sources}
        rules, cluster_id = copy_access_rules(self._state), self._cluster.cluster_id
        record = AccessRecord(1, self._state.wall_time, rules, cluster_id, LogPosition(epoch))
        write_file_atomically(self._path, msgspec.json.encode(LastRestore(record, merged)))


def _get_history_key(record: AccessRecord) -> str:
    return f"{record.cluster_id}/{record.position.epoch // RECOVERY_EPOCH_INCREMENT}"


def _load_json(path: Path, value_type: type[Value]) -> Value | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise LomaraError("invalid", f"{path}: {error}; copy it again, or delete it") from error


def find_backup_start(state: ClusterState) -> tuple[str, float]:
    """Return the cluster's ID and time in the backup's audit entry. An earlier release has none."""
    details = (x.detail for x in reversed(state.audit_log) if x.action == CREATE_SNAPSHOT.name)
    fields = dict(item.split("=") for item in next(details, "").split())
    return fields.get("cluster_id", ""), float(fields.get("cluster_time", 0.0))


def _is_authority_older(state: ClusterState, directory: ClusterDirectory) -> bool:
    """An authority that is newer than the backup's audit entry belongs to another cluster."""
    authority = load_certificates(directory.client_authority_path)[-1]
    # A certificate's times are rounded down to seconds.
    creation_time = authority.not_valid_before_utc + CLOCK_SKEW_ALLOWANCE + timedelta(seconds=1)
    return not state.audit_log or creation_time < datetime.fromisoformat(
        state.audit_log[-1].wall_time
    )
