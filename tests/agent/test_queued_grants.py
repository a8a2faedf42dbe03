"""The protocol client starts a queued grant by itself, and only while it may."""

import pytest
from msgspec.structs import replace
from support.held_boxes import HeldHost
from support.scripted_worker import wait_until

from lomara.agent.box import Box
from lomara.protocol.box import QUEUED_GRANTS_FEATURE, Capacity, Release, Revoke

CAPACITY = Capacity(1, 1, 400, 1000, ("data",), ("trainer",), features=(QUEUED_GRANTS_FEATURE,))


@pytest.fixture
def host():
    return HeldHost()


@pytest.fixture
async def box(worker, host):
    """Its only slot runs box:1."""
    async with worker.create_connector() as connector:
        box = Box("box", "site", CAPACITY, host, connector)
        async with worker.run_box(box):
            await worker.send_grant("box:1")
            await wait_until(lambda: host.is_training)
            yield box


async def queue_grant(worker, start_timeout_seconds=8.0):
    """Return once the box has handled it."""
    await worker.send_grant("box:2", follows="box:1", start_timeout_seconds=start_timeout_seconds)
    await worker.send_message(Revoke("box:9"))
    await expect_releases(worker, ("box:9", "revoked"))


async def expect_releases(worker, *expected):
    releases = [await worker.receive_message(Release) for _ in expected]
    assert tuple((release.lease, release.outcome) for release in releases) == expected


def list_started(host):
    return [grant.lease for grant in host.grants]


async def test_grant_starts_once_when_its_predecessor_is_uploaded(worker, host, box):
    await queue_grant(worker)
    await worker.send_grant("box:2", follows="box:1", start_timeout_seconds=8.0)
    assert list_started(host) == ["box:1"]

    host.may_upload.set()

    await expect_releases(worker, ("box:1", "uploaded"), ("box:2", "uploaded"))
    assert list_started(host) == ["box:1", "box:2"]
    assert host.grants[1].timeout_seconds < host.grants[0].timeout_seconds


async def test_grant_that_arrives_after_its_predecessors_end_starts_at_once(worker, host, box):
    host.may_upload.set()
    await expect_releases(worker, ("box:1", "uploaded"))

    await worker.send_grant("box:2", follows="box:1", start_timeout_seconds=8.0)

    await expect_releases(worker, ("box:2", "uploaded"))


async def test_revoked_predecessor_starts_no_successor(worker, host, box):
    await queue_grant(worker)

    await worker.send_message(Revoke("box:1"))

    await expect_releases(worker, ("box:1", "revoked"), ("box:2", "revoked"))
    assert list_started(host) == ["box:1"]


@pytest.mark.parametrize("cause", ["revocation", "timeout", "policy"])
async def test_dropped_grant_is_released_and_never_starts(worker, host, box, cause):
    await queue_grant(worker, 0.3 if cause == "timeout" else 8.0)
    if cause == "revocation":
        await worker.send_message(Revoke("box:2"))
    elif cause == "policy":
        box.abandon_leases(lambda grant: grant.lease == "box:2")

    await expect_releases(worker, ("box:2", "revoked"))
    host.may_upload.set()
    await expect_releases(worker, ("box:1", "uploaded"))
    assert list_started(host) == ["box:1"]


@pytest.mark.parametrize("cause", ["disconnection", "capacity"])
async def test_grant_ends_with_its_connection(worker, host, box, cause):
    await queue_grant(worker)
    if cause == "capacity":
        box.set_capacity(replace(CAPACITY, compute_units=2))
    else:
        worker.drop_control_connection()

    assert (await worker.welcome_box()).running == ["box:1"]
    host.may_upload.set()
    await expect_releases(worker, ("box:1", "uploaded"))
    assert list_started(host) == ["box:1"]
