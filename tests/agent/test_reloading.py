"""Changes of a running box's policy and of its trainers' code, against a scripted worker."""

import asyncio
import itertools
import json
import math
import os
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from support.policies import write_policy
from support.reloading_sites import TRAINER, change_policy, run_reloading_site, write_trainer
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, get_delta, run_lease, run_site

from lomara.agent import redelivery
from lomara.agent.site import availability, reloading
from lomara.agent.site.policy import load_policy
from lomara.protocol.box import Release, Resolve
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically
from lomara.transport.box_client import BoxTransferClient

TRAINERS = {"trainer": {"entry": "trainer", "directory": "code"}}
DIGEST = compute_source_digest(TRAINER.format(step="1"))


@pytest.fixture(autouse=True)
def prepare_worker(worker, monkeypatch):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
    monkeypatch.setattr(reloading, "_POLL_SECONDS", 0.02)
    monkeypatch.setattr(availability, "_CHECK_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(availability, "_MAX_CHECK_TIME_FRACTION", 1.0)


async def test_policy_with_nan_applies_and_spares_the_running_lease(worker, tmp_path):
    write_trainer(tmp_path / "code", "repr(context.data_options['limits']) == '[nan, -inf]'")
    keys = {"trainers": TRAINERS, "options": {"limits": [math.nan, -math.inf]}}
    async with run_reloading_site(worker, write_policy(tmp_path, **keys)) as site:
        await worker.send_grant("box:1")
        await wait_until((tmp_path / "started").exists)
        await change_policy(site, tmp_path, tenants=["tenant"], **keys)
        capacity = (await worker.welcome_box()).capacity
        (tmp_path / "proceed").touch()
        await worker.receive_message(Release)

    assert (capacity.tenants, capacity.datasets) == (("tenant",), ("data",))
    assert get_delta(worker, "box:1")["weight"] == 1


async def test_option_that_changes_only_its_type_applies(worker, tmp_path):
    async with run_reloading_site(worker, write_policy(tmp_path, options={"size": 1})) as site:
        await change_policy(site, tmp_path, options={"size": 1.0})

    assert repr(site.policy.datasets["data"].options["size"]) == "1.0"


async def test_box_stops_while_its_policy_cannot_be_read(worker, tmp_path, monkeypatch, caplog):
    is_readable = threading.Event()
    monkeypatch.setattr(reloading, "_READ_TIMEOUT_SECONDS", 0.05, raising=False)
    monkeypatch.setattr(reloading, "load_policy", lambda x: is_readable.wait() and load_policy(x))
    async with run_reloading_site(worker, write_policy(tmp_path)) as site:
        try:
            assert (await worker.welcome_box()).capacity.datasets == ()
        finally:
            is_readable.set()
        await wait_until(lambda: site.get_capacity().datasets == ("data",))

    assert "takes over 0.05 s" in caplog.text


@pytest.mark.slow
@pytest.mark.parametrize(
    ("digests", "changes", "expected_outcome"),
    [
        ([DIGEST, "b" * 64], {}, "uploaded"),
        ([DIGEST, "b" * 64], {"scalars": ["accuracy", "loss", "auc"], "privacy": {}}, "uploaded"),
        (["b" * 64], {}, "revoked"),
        ([DIGEST, "b" * 64], {"scalars": ["accuracy"]}, "revoked"),
        ([DIGEST], {"privacy": {"min_boxes": 2}}, "revoked"),
    ],
)
async def test_edit_stops_only_the_leases_whose_rules_it_changes(
    worker, tmp_path, digests, changes, expected_outcome
):
    write_trainer(tmp_path / "lomara-agent/bundles" / DIGEST)
    path = write_policy(tmp_path, trainers={}, bundles={"digests": [DIGEST], "sandbox": False})
    outcomes = []
    async with run_reloading_site(worker, path) as site:
        site.record_lease_end = lambda grant, outcome, error_type: outcomes.append(outcome)
        await worker.send_grant("box:1", trainer=f"bundle:{DIGEST}")
        await wait_until((tmp_path / "started").exists)
        bundles = {"digests": digests, "sandbox": False}
        await change_policy(site, tmp_path, trainers={}, bundles=bundles, **changes)
        assert len((await worker.welcome_box()).capacity.bundles) == len(digests)
        (tmp_path / "proceed").touch()
        await wait_until(lambda: outcomes)

    assert outcomes == [expected_outcome]


@pytest.mark.parametrize(("scalars", "is_resent"), [([], False), (["loss", "accuracy"], True)])
async def test_update_is_resent_only_under_its_rules(
    worker, tmp_path, monkeypatch, scalars, is_resent
):
    is_edited, resend = asyncio.Event(), redelivery.Redelivery._resend

    async def resend_after_edit(*arguments):
        await is_edited.wait()
        return await resend(*arguments)

    monkeypatch.setattr(redelivery.Redelivery, "_resend", resend_after_edit)
    monkeypatch.setattr(redelivery, "RESEND_DELAY_SECONDS", 0.0)
    worker.upload_reply = "disconnect"
    async with run_reloading_site(worker, write_policy(tmp_path)) as site:
        await run_lease(worker, "box:1")
        await change_policy(site, tmp_path, scalars=scalars)
        if not is_resent:
            assert (await worker.welcome_box()).capacity.scalars == ()
        worker.uploads.clear()
        worker.upload_reply = "receipt"
        is_edited.set()
        if is_resent:
            await wait_until(lambda: worker.uploads)
        else:
            await wait_until(lambda: worker.uploads or b'"resolve"' in worker.received_bytes)
            assert not worker.uploads
            assert await worker.receive_message(Resolve) == Resolve("box:1")

    lines = (tmp_path / "lomara-agent/egress.jsonl").read_text().splitlines()
    assert [json.loads(line)["message"] for line in lines].count("update") == 1 + is_resent


async def test_edit_interrupts_a_resend(worker, tmp_path, monkeypatch):
    upload, is_resending = BoxTransferClient.upload, asyncio.Event()

    async def stall_resend(*arguments, **options):
        if worker.uploads:
            is_resending.set()
            await asyncio.Future()
        return await upload(*arguments, **options)

    monkeypatch.setattr(BoxTransferClient, "upload", stall_resend)
    monkeypatch.setattr(redelivery, "RESEND_DELAY_SECONDS", 0.0)
    worker.upload_reply = "disconnect"
    async with run_reloading_site(worker, write_policy(tmp_path)) as site:
        await run_lease(worker, "box:1")
        await wait_until(is_resending.is_set)
        await change_policy(site, tmp_path, scalars=[])
        assert (await worker.welcome_box()).capacity.scalars == ()

        assert await worker.receive_message(Resolve) == Resolve("box:1")


async def test_library_replaced_during_its_first_lease_is_reloaded(worker, tmp_path):
    write_trainer(tmp_path / "code", "__import__('library').STEP")
    (tmp_path / "library.py").write_text("STEP = 1")
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        await worker.send_grant("box:1")
        await wait_until((tmp_path / "started").exists)
        (tmp_path / "library.py").write_text("STEP = 20")
        (tmp_path / "proceed").touch()
        await worker.receive_message(Release)
        await run_lease(worker, "box:2")

    assert [get_delta(worker, lease)["weight"][0] for lease in worker.uploads] == [1, 20]


async def test_process_outlasts_a_generated_module_but_not_its_task(worker, tmp_path):
    step = (
        "(counts[context.task] > 1 or context.data_path.with_name('generated.py').write_text('1'))"
        " and __import__('generated') and counts[context.task]"
    )
    write_trainer(tmp_path / "code", step)
    (tmp_path / "proceed").touch()
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        for index, task_id in enumerate(["1-a", "1-a", "2-b"], start=1):
            await run_lease(worker, f"box:{index}", task_ids=(task_id,))

    assert [get_delta(worker, lease)["weight"][0] for lease in worker.uploads] == [1, 2, 1]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["trainer.py", "weights"])
async def test_trainer_is_not_offered_while_it_is_broken(worker, tmp_path, caplog, name):
    files = {"trainer.py": b"open('weights')\ndef train(model, context): ...", "weights": b""}
    write_directory_atomically(tmp_path / "code", files)
    async with run_reloading_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        await run_lease(worker, "box:1")  # Its failure ends the loaded process.
        os.rename(tmp_path / "code" / name, tmp_path / name)
        if name == "weights":  # Only an import shows that it needs this file.
            await worker.send_grant("box:2")
            await worker.receive_message(Release)
        assert (await worker.welcome_box()).capacity.trainers == ()
        assert "trainers.trainer is not offered" in caplog.text
        os.rename(tmp_path / name, tmp_path / "code" / name)
        assert (await worker.welcome_box()).capacity.trainers == ("trainer",)


async def test_policy_with_a_128_bit_option_applies(worker, tmp_path):
    write_trainer(tmp_path / "code", "context.data_options['seed'] - 2**127")
    (tmp_path / "proceed").touch()
    async with run_reloading_site(worker, write_policy(tmp_path, trainers=TRAINERS)) as site:
        await change_policy(site, tmp_path, trainers=TRAINERS, options={"seed": 2**127 + 5})
        await run_lease(worker, "box:1")

    assert get_delta(worker, "box:1")["weight"] == 5


async def test_wait_for_a_vacancy_does_not_delay_the_next_check(worker, tmp_path, monkeypatch):
    times = itertools.count(step=1000)  # Each check seems to have waited that many seconds.
    monkeypatch.setattr(availability, "time", SimpleNamespace(monotonic=times.__next__))
    write_trainer(tmp_path / "code")
    trainers = {**TRAINERS, "other": {"entry": "trainer", "directory": "other"}}
    async with run_reloading_site(worker, write_policy(tmp_path, trainers=trainers)) as site:
        assert site.get_capacity().trainers == ("trainer",)
        write_trainer(tmp_path / "other")
        await wait_until(lambda: "other" in site.get_capacity().trainers)
