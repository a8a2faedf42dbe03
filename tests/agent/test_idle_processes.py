"""What an idle trainer process keeps, and for how long."""

import os
from pathlib import Path

import pytest
from support.scripted_trainers import (
    install_trainer,
    set_model,  # noqa: F401
)
from support.scripted_worker import wait_until
from support.sites import has_exited, run_lease, run_site
from support.trainer_processes import is_stopped, read_process_ids

from lomara.agent.site import descendants, idle_timeouts
from lomara.agent.site.idle_timeouts import MIN_TIMEOUT_SECONDS, IdleTimeouts

DATA_LOADER_TRAINER = """
import functools, multiprocessing, torch

@functools.cache
def create_loader():
    return torch.utils.data.DataLoader(torch.ones(4), num_workers=2, persistent_workers=True)

def train(model, context):
    assert sum(create_loader()) == 4
    process_ids = [os.getpid(), *sorted(x.pid for x in multiprocessing.active_children())]
    Path("pids").write_text(" ".join(map(str, process_ids)) + "\\n")
    return TrainResult(model, 1)
"""
LEAKING_TRAINER = """
import multiprocessing
pools = []

def train(model, context):
    pools.append(multiprocessing.Pool(1))
    Path("pids").write_text(f"{os.getpid()}\\n")
    return TrainResult(model, 1)
"""


@pytest.mark.slow
async def test_persistent_workers_are_stopped_between_leases_and_reused(worker, tmp_path):
    pytest.importorskip("torch")
    async with run_site(worker, install_trainer(tmp_path, DATA_LOADER_TRAINER)):
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"
        process_ids = await read_process_ids(tmp_path / "code")
        await wait_until(lambda: all(map(is_stopped, process_ids)))
        assert (await run_lease(worker, "box:2")).outcome == "uploaded"

        assert await read_process_ids(tmp_path / "code") == process_ids
        assert len(process_ids) == 3
        assert len({tuple(os.sched_getaffinity(x)) for x in process_ids}) == 1
    await wait_until(lambda: all(map(has_exited, process_ids)))


async def test_trainer_that_leaks_workers_is_replaced(worker, tmp_path, monkeypatch):
    monkeypatch.setattr(descendants, "_MAX_WORKER_COUNT", 1)
    process_ids = []
    async with run_site(worker, install_trainer(tmp_path, LEAKING_TRAINER)):
        for index in (1, 2, 3):
            assert (await run_lease(worker, f"box:{index}")).outcome == "uploaded"
            process_ids += await read_process_ids(tmp_path / "code")

    assert process_ids[0] == process_ids[1] != process_ids[2]


async def test_idle_trainer_ends_after_its_timeout(worker, tmp_path, monkeypatch):
    monkeypatch.setattr(idle_timeouts, "MIN_TIMEOUT_SECONDS", 0.05)
    async with run_site(worker, install_trainer(tmp_path, LEAKING_TRAINER)):
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"
        (process_id,) = await read_process_ids(tmp_path / "code")

        await wait_until(lambda: has_exited(process_id))
        assert (await run_lease(worker, "box:2")).outcome == "uploaded"


@pytest.mark.parametrize(
    ("intervals", "expected_seconds"),
    [
        ([], MIN_TIMEOUT_SECONDS),
        ([1, 2, 1], MIN_TIMEOUT_SECONDS),
        ([300], 600),
        ([300, 0], 600),  # An evaluation follows the training.
        ([300, 1, 1, 1, 1], MIN_TIMEOUT_SECONDS),
        ([3600], MIN_TIMEOUT_SECONDS),
    ],
)
def test_idle_timeout_follows_the_intervals_between_leases(intervals, expected_seconds):
    timeouts, tasks, now = IdleTimeouts(), [Path("task")], 0.0
    for interval in [0, *intervals]:
        timeouts.record_lease_start(tasks, now := now + interval)
        timeouts.record_lease_end(tasks, now := now + 50)

    assert timeouts.get_timeout_seconds(tasks, now) == expected_seconds
    assert timeouts.get_timeout_seconds([Path("other")], now) == MIN_TIMEOUT_SECONDS
