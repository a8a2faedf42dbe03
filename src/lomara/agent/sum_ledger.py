"""The durable record of the sums that may have left a site with min_sum_size.

A gateway's workers share one, and each box has its own, because a gateway cannot detect that its
disk is old, and does not see what the site's other gateways send.
"""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lomara.protocol.sum_members import SumBase, SumMembers

# Only a job's latest version is leased, so earlier records matter only after a restore.
RETAINED_VERSION_COUNT = 16
MAX_RECORD_COUNT = 10_000  # Beyond it, the oldest is deleted.

_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS sums (id INTEGER PRIMARY KEY, task_keys TEXT, version INTEGER, "
    "history_id INTEGER, model_digest TEXT, owner TEXT, proposal_id TEXT, members BLOB)",
    "CREATE INDEX IF NOT EXISTS sums_by_version ON sums (version, task_keys)",
)


class SumRecord(NamedTuple):
    id: int
    owner: str  # On a box, the lease that confirmed it. On a gateway, the ID of the sum.
    members: SumMembers


def _select_records(database: sqlite3.Connection, base: SumBase) -> list[SumRecord]:
    """A restore can give a version's number to another model, and a split or a keyframe can give
    the same version another digest."""
    rows = database.execute(
        "SELECT id, task_keys, owner, proposal_id, members FROM sums "
        "WHERE version = ? AND (history_id = ? OR model_digest = ?) ORDER BY id",
        (base.version, base.history_id, base.model_digest),
    )
    return [
        SumRecord(
            record_id,
            owner,
            replace(msgspec.json.decode(members, type=SumMembers), proposal_id=proposal_id),
        )
        for record_id, task_keys, owner, proposal_id, members in rows
        if not set(task_keys.split()).isdisjoint(base.task_keys)
    ]


class SumLedger:
    """Every method blocks, is durable when it returns, and may raise OSError."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def list_records(self, base: SumBase) -> list[SumRecord]:
        with self._start_transaction() as database:
            return _select_records(database, base)

    def list_declared_sums(self, base: SumBase, owner: str) -> list[SumMembers]:
        """The proposals of other owners become final, since a sum of `owner` may rely on them."""
        with self._start_transaction() as database:
            for record in _select_records(database, base):
                if record.owner != owner and record.members.proposal_id:
                    database.execute("UPDATE sums SET proposal_id = '' WHERE id = ?", (record.id,))
            return [record.members for record in _select_records(database, base)]

    def add_sum(self, base: SumBase, members: SumMembers, owner: str) -> bool:
        """Return False, and record nothing, if `members` conflicts with a recorded sum."""
        task_keys, encoded = " ".join(base.task_keys), msgspec.json.encode(members)
        with self._start_transaction() as database:
            if any(x.members.conflicts_with(members) for x in _select_records(database, base)):
                return False
            database.execute(
                "INSERT INTO sums VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)",
                (task_keys, *base[1:], owner, members.proposal_id, encoded),
            )
            database.execute(
                "DELETE FROM sums WHERE version < ? AND task_keys = ?",
                (base.version - RETAINED_VERSION_COUNT, task_keys),
            )
            (record_count,) = database.execute("SELECT count(*) FROM sums").fetchone()
            database.execute(
                "DELETE FROM sums WHERE id IN (SELECT id FROM sums ORDER BY id LIMIT ?)",
                (max(0, record_count - MAX_RECORD_COUNT),),
            )
        return True

    def delete_proposal(self, base: SumBase, proposal_id: str) -> None:
        with self._start_transaction() as database:
            database.execute(
                "DELETE FROM sums WHERE version = ? AND proposal_id = ? AND proposal_id != ''",
                (base.version, proposal_id),
            )

    def _connect(self) -> contextlib.AbstractContextManager[sqlite3.Connection]:
        self._path.parent.mkdir(mode=0o700, exist_ok=True)
        return contextlib.closing(sqlite3.connect(self._path, isolation_level=None))

    @contextlib.contextmanager
    def _start_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with self._connect() as database, database:
                # Unlike the default, it also fsyncs the deletion of the journal, which commits.
                database.execute("PRAGMA synchronous = EXTRA")
                database.execute("BEGIN IMMEDIATE")
                for statement in _SCHEMA:
                    database.execute(statement)
                yield database
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise OSError(f"cannot use the record of sums {self._path}: {error}") from error
