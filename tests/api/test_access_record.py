"""A restore reads access.json from any majority of the coordinators."""

import asyncio
import threading

import msgspec
import pytest
from support.enrolment import SIGNING

from lomara.config import load_node_config
from lomara.coordinator import access_recorder
from lomara.coordinator.replication.driver import Driver
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME, AccessRecord
from lomara.core.commands import EnrolBox, SetRevoked, SetSiteRules
from lomara.protocol import api, routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import Approval, SiteRules
from lomara.testing.api_cluster import COORDINATORS, wait_until


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(access_recorder, "INTERVAL_SECONDS", 0.01)


@pytest.fixture
def disable_periodic_saving(monkeypatch):
    monkeypatch.setattr(access_recorder.AccessRecorder, "run", lambda _: asyncio.Event().wait())


def count_records(cluster, condition):
    directories = map(cluster.directory.get_node_directory, COORDINATORS)
    paths = [directory / ACCESS_RECORD_FILE_NAME for directory in directories]
    records = [msgspec.json.decode(x.read_bytes(), type=AccessRecord) for x in paths if x.exists()]
    return sum(bool(condition(record.rules)) for record in records)


@pytest.mark.parametrize(
    ("route", "body", "condition"),
    [
        (
            routes.SET_REVOCATION,
            {"kind": "user", "name": "maya", "force": True},
            lambda rules: rules.revoked["user"],
        ),
        (routes.DELETE_SITE_TOKENS, None, lambda rules: not rules.token_digests),
        (routes.PAUSE_SITE, None, lambda rules: rules.site_rules),
    ],
    ids=["revocation", "token", "site rule"],
)
async def test_restriction_is_saved_on_a_majority_before_the_reply(
    api_cluster, route, body, condition
):
    await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "north"})
    await wait_until(lambda: count_records(api_cluster, lambda rules: rules.token_digests) == 3)
    leader = api_cluster.leader
    for name in set(COORDINATORS) - {leader}:
        api_cluster.logs[name].is_paused = True  # Its replica does not see the change.

    reply = await api_cluster.call(route, body, node=leader, site="north")

    assert reply.code == "ok"
    assert count_records(api_cluster, condition) >= 2
    await wait_until(lambda: count_records(api_cluster, condition) == 3)
    await asyncio.sleep(20 * access_recorder.INTERVAL_SECONDS)
    assert count_records(api_cluster, condition) == 3, "an older replica replaced the record"


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_record_is_saved_on_a_majority_before_a_snapshot_is_returned(
    disable_periodic_saving, api_cluster, role
):
    assert count_records(api_cluster, lambda _: True) == 0

    reply = await api_cluster.call(routes.CREATE_SNAPSHOT, node=getattr(api_cluster, role))

    assert reply.code == "ok"
    assert count_records(api_cluster, lambda _: True) >= 2


async def test_new_user_is_saved_on_a_majority_before_the_reply(
    disable_periodic_saving, api_cluster
):
    """8.11. A restore keeps the user's certificate valid, so a rotation must know the name."""
    body = {"name": "maya", "role": "member", "scope": "radiology", **SIGNING}

    assert (await api_cluster.call(routes.CREATE_USER, body)).code == "ok"

    assert count_records(api_cluster, lambda rules: "maya" in rules.user_names) >= 2


async def test_record_of_a_full_fleet_is_replicated(disable_periodic_saving, api_cluster):
    """With names of the maximum length, the record exceeds aiohttp's default body limit."""
    commands = [EnrolBox(f"{index:064}", "s" * 64) for index in range(12_000)]
    await api_cluster.drivers[api_cluster.leader].execute(*commands)

    body = {"kind": "user", "name": "maya", "force": True}
    await call_until_success(api_cluster, routes.SET_REVOCATION, body)

    assert count_records(api_cluster, lambda rules: len(rules.enrolled_boxes) == 12_000) >= 2


def intercept_writes(monkeypatch, callback):
    write_file = access_recorder.write_file_atomically

    def write_after_callback(path, content):
        callback(path.parent.name)
        write_file(path, content)

    monkeypatch.setattr(access_recorder, "write_file_atomically", write_after_callback)


async def call_until_success(cluster, *arguments, **options):
    async with asyncio.timeout(30):
        while (await cluster.call(*arguments, **options)).code != "ok":
            pass


@pytest.mark.slow
@pytest.mark.parametrize(
    ("route", "body", "condition"),
    [
        (routes.SET_REVOCATION, {"kind": "site", "name": "north"}, lambda x: x.revoked["site"]),
        (routes.DELETE_SITE_TOKENS, None, lambda rules: not rules.token_digests),
        (routes.PAUSE_SITE, None, lambda rules: rules.site_rules),
    ],
    ids=["revocation", "token", "site rule"],
)
async def test_restriction_fails_until_a_majority_can_save_it(
    api_cluster, monkeypatch, route, body, condition
):
    await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "north"})
    await wait_until(lambda: count_records(api_cluster, lambda rules: rules.token_digests) == 3)
    full_nodes = set(COORDINATORS[:2])

    def check_space(name):
        if name in full_nodes:
            raise OSError("No space left on device")

    intercept_writes(monkeypatch, check_space)
    monkeypatch.setattr(access_recorder, "REPLICATION_TIMEOUT_SECONDS", 0.2)
    for key in ("first", "first", "second"):
        headers = {api.IDEMPOTENCY_HEADER: key * 4}
        reply = await api_cluster.call(route, body, headers=headers, site="north")
        assert reply.code == "unavailable"
        assert "a restore could undo it" in reply.json["message"]
    assert (await api_cluster.call(routes.CREATE_SNAPSHOT)).code == "ok"

    full_nodes.pop()
    await call_until_success(api_cluster, route, body, headers=headers, site="north")
    assert count_records(api_cluster, condition) == 2


async def test_write_that_outlasts_an_attempt_confirms_the_next(
    disable_periodic_saving, api_cluster, monkeypatch
):
    permits = threading.Semaphore(0)
    intercept_writes(monkeypatch, lambda _: permits.acquire(timeout=60))
    monkeypatch.setattr(access_recorder, "REPLICATION_TIMEOUT_SECONDS", 0.2)
    arguments = (routes.SET_REVOCATION, {"kind": "user", "name": "maya", "force": True})
    headers = {api.IDEMPOTENCY_HEADER: "a" * 32}
    assert (await api_cluster.call(*arguments, headers=headers)).code == "unavailable"

    permits.release(len(COORDINATORS))

    await call_until_success(api_cluster, *arguments, headers=headers)


async def test_records_do_not_accumulate_behind_a_stalled_disk(
    disable_periodic_saving, api_cluster, monkeypatch
):
    follower, updates, is_repaired = api_cluster.follower, [], asyncio.Event()
    save_update = access_recorder.AccessRecorder.save_update

    async def stall_follower(recorder, update):
        if recorder._node.name == follower:
            updates.append(update)
            await is_repaired.wait()
        await save_update(recorder, update)

    monkeypatch.setattr(access_recorder.AccessRecorder, "save_update", stall_follower)
    monkeypatch.setattr(access_recorder, "INTERVAL_SECONDS", 60)
    for index in range(5):
        body = {"kind": "user", "name": f"user{index}", "force": True}
        await call_until_success(api_cluster, routes.SET_REVOCATION, body)
    await wait_until(lambda: updates)
    is_repaired.set()

    assert len(updates) == 1


def create_recorder(cluster, driver, name):
    config = load_node_config(cluster.directory.get_node_directory(name))
    return access_recorder.AccessRecorder(driver, config, None)


async def test_update_does_not_wait_forever_behind_a_stalled_write(
    disable_periodic_saving, api_cluster, monkeypatch
):
    monkeypatch.setattr(access_recorder, "SAVE_TIMEOUT_SECONDS", 0.05)
    is_repaired = threading.Event()
    monkeypatch.setattr(access_recorder, "write_file_atomically", lambda *_: is_repaired.wait())
    recorder = create_recorder(api_cluster, api_cluster.drivers[COORDINATORS[0]], COORDINATORS[0])
    saves = [asyncio.create_task(recorder.save_update(recorder._create_update())) for _ in range(2)]

    try:
        with pytest.raises(LomaraError, match="an earlier write"):
            await asyncio.wait_for(saves[1], 20)
    finally:
        is_repaired.set()
    await saves[0]  # A slow write still succeeds.


async def test_restarted_coordinator_keeps_its_record_until_it_has_replayed_the_log(
    disable_periodic_saving, api_cluster
):
    name, leader = api_cluster.follower, api_cluster.drivers[api_cluster.leader]
    late_update = create_recorder(api_cluster, leader, name)._create_update()
    await api_cluster.wait_for_replicas()
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "user", "name": "maya", "force": True})
    await wait_until(lambda: count_records(api_cluster, lambda rules: rules.revoked["user"]) == 3)

    class SlowLog:
        load = api_cluster.logs[name].load

        async def read(self, after_index):
            if after_index:
                await asyncio.Event().wait()
            tail = await api_cluster.logs[name].read(0)
            return tail._replace(batches=tail.batches[:1])

    driver = Driver(load_node_config(api_cluster.directory.get_node_directory(name)), SlowLog())
    recorder = create_recorder(api_cluster, driver, name)
    task = asyncio.create_task(driver.run())
    await wait_until(lambda: driver.controller.state.epoch)
    await recorder.save_replica()
    task.cancel()

    assert count_records(api_cluster, lambda rules: rules.revoked["user"]) == 3
    with pytest.raises(LomaraError, match="is ahead of"):
        await recorder.save_update(late_update)


async def test_uncommitted_reinstatement_is_not_saved(api_cluster):
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "user", "name": "maya", "force": True})
    await wait_until(lambda: count_records(api_cluster, lambda rules: rules.revoked["user"]) == 3)
    term = api_cluster.drivers[api_cluster.leader].get_term()
    for log in api_cluster.logs.values():
        log.is_paused = True

    term.submit(lambda controller: controller.apply(SetRevoked("user", "maya", False)))
    await asyncio.sleep(20 * access_recorder.INTERVAL_SECONDS)

    assert count_records(api_cluster, lambda rules: rules.revoked["user"]) == 3


async def test_approval_of_a_lost_bundle_can_be_revoked(api_cluster):
    digest = "a" * 64
    rules = SiteRules(approvals={digest: Approval("sam", 1.0)})
    await api_cluster.drivers[api_cluster.leader].execute(SetSiteRules("north", rules))

    reply = await api_cluster.call(routes.REVOKE_APPROVAL, site="north", bundle=digest)

    assert reply.code == "ok"
    assert not api_cluster.state.site_rules["north"].approvals
