"""A box's next lease of a job withdraws its held updates of earlier versions or histories."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.identifiers import COUNTER_RANGE, compute_history_id
from lomara.protocol.link import RoundDeadlines, Update
from lomara.testing.waiting import wait_until_async

# (job, base version), by lease ID.
HELD_UPDATES = {"a:1": ("job", 1), "a:2": ("job", 2), "a:3": ("other", 1), "b:1": ("job", 1)}


@pytest.mark.parametrize(
    ("sequence", "expected"),
    [(4, {"a:2", "a:3", "b:1"}), (compute_history_id("cluster", 1) * COUNTER_RANGE + 1, {"b:1"})],
    ids=["same history", "after a restore"],
)
async def test_grant_withdraws_only_the_decided_updates_of_its_box(sequence, expected):
    context = mock.Mock(policy=GatewayPolicy(), get_memory_share=round)
    context.cluster_clock = REAL_TIME_CLOCK
    with contextlib.closing(GatewaySumWriter(context, mock.Mock(), None)) as writer:
        writer.stop_batches()
        writer.set_deadlines(RoundDeadlines({}))
        writer._rule = mock.Mock(get_hold_seconds=lambda *_: 600.0)
        commits = {}
        for lease_id, (job, version) in HELD_UPDATES.items():
            ticket = mock.Mock(lease=lease_id, job=job, base_version=version, task_ids=(job,))
            update = Update(lease_id, 1, 1.0, 1.0, {}, None)
            commit = writer.commit_update(ticket, mock.Mock(), mock.Mock(), "", update)
            commits[lease_id] = asyncio.create_task(commit)
        await wait_until_async(lambda: len(writer._members) == len(commits), timeout=30)

        terms = SimpleNamespace(job="job", task_ids=("job",), base_versions=(2,))
        leases = [SimpleNamespace(lease=f"a:{sequence}"), SimpleNamespace(lease="c:1")]
        writer.withdraw_superseded_updates(SimpleNamespace(terms=terms, leases=leases))

        assert writer._members.keys() == expected
        for lease_id in commits:
            writer.withdraw_update(lease_id)
        assert await asyncio.gather(*commits.values()) == [None] * len(commits)
        assert not writer._box_lease_ids
