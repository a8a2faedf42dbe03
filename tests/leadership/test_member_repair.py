"""A member's latest version is extracted again from its job's model if every copy is lost."""

from unittest import mock

import numpy as np
import pytest
from support.scenario import FAMILY, Scenario

from lomara.aggregation import compose_model, extract_member
from lomara.aggregator.rounds import RoundAggregator
from lomara.core.blobs import reconcile_copies
from lomara.core.commands import SetUnreadableBlobs
from lomara.leadership.repair import Repairer
from lomara.protocol import link
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import compute_digest, serialize_tensors
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ThreadPool


@pytest.mark.parametrize("is_job_model_lost", [False, True])
def test_leader_orders_a_lost_version_from_the_merged_model(is_job_model_lost):
    scenario = Scenario()
    for name in ("first", "second"):
        scenario.submit(name, **FAMILY)
    scenario.compose("first")
    scenario.upload(scenario.grant("a", "first"))
    scenario.publish("first")
    state, job = scenario.state, scenario.get_job("first")
    blob_id = state.tasks["second"].versions[-1].model_id
    lost_ids = [blob_id, job.model_id][: 1 + is_job_model_lost]
    for node in ("node0", "node1"):
        reconcile_copies(state, node, lost=lost_ids, found=[])
    scenario.apply(SetUnreadableBlobs(added=lost_ids, removed=[]))
    repairer = Repairer(scenario.context)
    for worker in state.workers.values():
        repairer.record_connection(worker.info)

    repairer.plan(state.workers)

    orders = [x for items in scenario.context.orders.values() for x in items]
    copies = [x for x in orders if isinstance(x, link.CopyBlob) and x.blob.id in lost_ids]
    expected = [] if is_job_model_lost else [(blob_id, job.model_id, "second")]
    assert [(x.blob.id, x.source.model.id, x.source.member.task) for x in copies] == expected


async def test_worker_returns_only_the_bytes_that_have_the_versions_digest():
    members = [Member(name, ("head",)) for name in ("first", "second")]
    models = [serialize_tensors({"trunk": np.ones(2), "head": np.full(2, x)}) for x in (1.0, 2.0)]
    merged = compose_model(models, members, None)
    expected = extract_member(merged, members[1], members)
    aggregator = RoundAggregator(mock.MagicMock(compute_threads=ThreadPool("test", 1)), mock.Mock())
    aggregator._load_model = mock.AsyncMock(return_value=merged)
    blob = Blob("0-member", compute_digest(expected), len(expected), [])
    first, second = (link.MemberSource(Blob("0-job", "", 0, []), x, members) for x in members)

    assert await aggregator.extract_again(blob, second) == expected
    with pytest.raises(LomaraError, match="is not a part"):
        await aggregator.extract_again(blob, first)
