"""How often a box repeats a complete update whose workers fail before its sum is committed."""

import asyncio
import time
from functools import partial
from unittest import mock

import pytest
from deterministic.environment import VirtualLoop

from lomara.agent.lease import Lease
from lomara.agent.outages import OutageTimer
from lomara.agent.redelivery import Redelivery
from lomara.protocol.box import Receipt
from lomara.protocol.errors import LomaraError


@pytest.mark.parametrize(("failure_count", "expected_answer"), [(6, Receipt("box:1")), (20, None)])
async def test_update_outlasts_several_failures_but_not_endless_ones(
    failure_count, expected_answer
):
    upload = mock.Mock(is_discarded=True)
    upload.wait_for_answer = mock.AsyncMock(side_effect=[None] * failure_count + [Receipt("box:1")])
    outages = OutageTimer(0, lambda seconds: None, lambda: False)
    resend_update = mock.AsyncMock(return_value=upload)
    redelivery = Redelivery(
        asyncio.Event(), lambda: time.monotonic() + 60, outages, resend_update, lambda _: True
    )

    assert await redelivery.wait_for_answer(upload) == expected_answer


@pytest.mark.parametrize("has_min_sum_size", [False, True])
async def test_lease_is_extended_only_if_its_update_may_be_sent_again(has_min_sum_size):
    upload = mock.Mock(is_discarded=False, wait_for_answer=mock.AsyncMock(return_value=None))
    context = mock.Mock(has_min_sum_size=has_min_sum_size, connected=asyncio.Event())
    lease = mock.Mock(_context=context, _upload=(None, None, upload), _deadline=time.monotonic())

    assert await Lease.wait_for_answer(lease) is None
    assert lease._outages.record_failure.called != has_min_sum_size


@pytest.mark.parametrize(("address", "is_queried"), [("node:1", False), ("north@gateway:1", True)])
def test_only_gateways_are_queried_once_the_site_requires_them(address, is_queried):
    """16.126: a node refuses such a box, so the queries would delay the Resolve to the deadline."""
    upload = mock.Mock(address=address, is_discarded=False)
    upload.wait_for_answer = mock.AsyncMock(return_value=None)
    errors = [LomaraError("unavailable", "use a gateway"), LomaraError("lease_ended", "unknown")]
    upload.query_worker = mock.AsyncMock(side_effect=errors)
    context = mock.Mock(has_min_sum_size=True, requires_gateway=True, connected=asyncio.Event())
    context.connected.set()
    lease = mock.Mock(_context=context, _upload=(None, None, upload))
    lease._deadline = time.monotonic() + 600
    for name in ("_resend_update", "_is_allowed_address"):
        setattr(lease, name, partial(getattr(Lease, name), lease))

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(Lease.wait_for_answer(lease)) is None
    assert upload.query_worker.called == is_queried
