"""Trainers and their descendants stay within a box's cores and slots, and end with their lease."""

import asyncio
import contextlib
import dataclasses
import os
import signal
import subprocess
import sys

import psutil
import pytest
from support.scripted_trainers import (
    install_trainer,
    set_model,  # noqa: F401
)
from support.scripted_worker import wait_until
from support.sites import get_delta, has_exited, run_lease, run_site
from support.trainer_processes import ONE_SLOT, is_stopped, read_process_ids

from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.processes import ResourceUsage, TrainerProcess
from lomara.agent.site.programs import Program
from lomara.protocol.box import Release, Revoke, SetSlices
from lomara.protocol.tasks import Member

# The daemon has no parent, a session of its own and an empty environment.
DAEMON_TRAINER = """
    import subprocess

    def train(model, context):
        daemon_id = subprocess.check_output(
            "sleep 120 >/dev/null & echo $!", shell=True, env={}, start_new_session=True
        )
        child = subprocess.Popen(["sleep", "120"])
        Path("pids").write_text(f"{os.getpid()} {child.pid} {int(daemon_id)}\\n")
        while not Path("finish").exists():
            time.sleep(0.01)
        return TrainResult(model, 1)
"""
IMPORTING_AGENT = """
import asyncio, pathlib, sys
from lomara.agent.site.policy import load_policy
from lomara.agent.site.service import open_site

async def main():
    async with open_site(load_policy(pathlib.Path(sys.argv[1]))):
        await asyncio.sleep(600)

asyncio.run(main())
"""


def create_program(directory, entry):
    return Program(entry, TrainerPolicy(entry=entry, directory=str(directory / "code")))


@pytest.mark.parametrize("outcome", ["revoked", "uploaded", "failed"])
async def test_daemon_is_suspended_and_ends_with_its_lease(worker, tmp_path, outcome):
    async with run_site(worker, install_trainer(tmp_path, DAEMON_TRAINER)):
        await worker.send_grant("box:1")
        process_ids = await read_process_ids(tmp_path / "code")
        await worker.send_message(SetSlices({"box:1": 0.0}))
        await wait_until(lambda: all(map(is_stopped, process_ids)))
        await worker.send_message(SetSlices({"box:1": 5.0}))
        await wait_until(lambda: not any(map(is_stopped, process_ids)))
        if outcome == "revoked":
            await worker.send_message(Revoke("box:1"))
        elif outcome == "failed":
            os.kill(process_ids[0], signal.SIGKILL)
        else:
            (tmp_path / "code/finish").touch()

        assert (await worker.receive_message(Release)).outcome == outcome
        await wait_until(lambda: all(map(has_exited, process_ids)))


async def test_descendants_end_when_the_agent_is_killed(tmp_path):
    path = install_trainer(tmp_path, DAEMON_TRAINER + "    train(None, None)")
    with subprocess.Popen([sys.executable, "-c", IMPORTING_AGENT, path]) as agent:
        try:
            process_ids = await read_process_ids(tmp_path / "code")
            process_ids += [child.pid for child in psutil.Process(agent.pid).children()]
        finally:
            agent.kill()

    await wait_until(lambda: all(map(has_exited, process_ids)))


async def test_trainer_and_its_child_end_when_the_subreaper_is_killed(worker, tmp_path):
    async with run_site(worker, install_trainer(tmp_path, DAEMON_TRAINER)):
        await worker.send_grant("box:1")
        trainer_id, child_id, daemon_id = await read_process_ids(tmp_path / "code")
        os.kill(daemon_id, signal.SIGKILL)
        subreaper = psutil.Process(trainer_id).parent()
        assert subreaper.pid != os.getpid()
        subreaper.kill()

        assert (await worker.receive_message(Release)).error_type == "trainer_exited"
        await wait_until(lambda: has_exited(trainer_id) and has_exited(child_id))


async def test_fractional_leases_and_children_of_an_import_share_one_core(worker, tmp_path):
    source = """
    import subprocess
    child = subprocess.Popen(["sleep", "120"])

    def train(model, context):
        os.sched_setaffinity(0, context.config["cpus"])
        Path(context.task).mkdir()
        Path(context.task, "pids").write_text(f"{os.getpid()} {child.pid}\\n")
        time.sleep(600)
    """
    path = install_trainer(tmp_path, source, capacity=ONE_SLOT | {"slot_count": 2})
    fields = {"compute_units": 0.5, "configs": [{"cpus": list(os.sched_getaffinity(0))}]}
    process_ids = []
    async with run_site(worker, path):
        for index, task in enumerate("ab", start=1):
            await worker.send_grant(f"box:{index}", members=[Member(task)], **fields)
            process_ids += await read_process_ids(tmp_path / "code" / task)

        await wait_until(lambda: len(set().union(*map(os.sched_getaffinity, process_ids))) == 1)


@pytest.mark.slow
@pytest.mark.parametrize("statement", ["measure()", "", "IS_FORKED = True"])
async def test_box_with_a_fraction_of_a_unit_uses_that_fraction_of_a_core(
    worker, tmp_path, statement
):
    # A busy machine can delay the agent, which then stops the trainer for longer.
    source = f"""
    IS_FORKED = False

    def measure():
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        while (cpu_seconds := time.process_time() - start_cpu_seconds) < 4:
            if 1 < cpu_seconds < 1.2 * 0.4 * (time.monotonic() - start_time):
                return Path("throttled").touch()
        raise AssertionError

    def train(model, context):
        if not IS_FORKED:
            Path("throttled").exists() or measure()
        elif os.fork():
            os.wait()
        else:
            sys.exit(measure())
        return TrainResult(model, 1)

    {statement}
    """
    path = install_trainer(tmp_path, source, capacity=ONE_SLOT | {"compute_units": 0.4})
    async with run_site(worker, path):
        assert (await run_lease(worker, "box:1", compute_units=0.4)).outcome == "uploaded"

    assert (tmp_path / "code/throttled").exists()


async def test_throttling_does_not_continue_a_suspended_trainer(tmp_path):
    install_trainer(tmp_path, 'Path("pids").write_text(f"{os.getpid()}\\n")')
    pool = TrainerPool(tmp_path)
    process = await pool.acquire_process(create_program(tmp_path, "main"), 1, frozenset())
    try:
        await process.wait_until_loaded()
        (process_id,) = await read_process_ids(tmp_path / "code")
        process.set_throttled(True)
        await wait_until(lambda: is_stopped(process_id))
        pool.set_compute_units(process, 0)
        process.set_throttled(False)
        assert is_stopped(process_id)
        pool.set_compute_units(process, 1)
        await wait_until(lambda: not is_stopped(process_id))
    finally:
        await process.stop()


@pytest.mark.slow
@pytest.mark.parametrize("max_suspended_leases", [0, 1])
async def test_import_of_a_revoked_lease_stays_within_the_capacity(
    worker, tmp_path, max_suspended_leases
):
    source = """
    def hang(name):
        Path(name).mkdir()
        Path(name, "pids").write_text(f"{os.getpid()}\\n")
        time.sleep(600)

    def train(model, context):
        if context.task == "task":
            raise ValueError
        hang("training")

    if Path("hang").exists():
        Path("hang").unlink()
        hang("import")
    """
    capacity = ONE_SLOT | {"max_suspended_leases": max_suspended_leases}
    trainers = {name: {"entry": "main", "directory": "code"} for name in ("trainer", "other")}
    path = install_trainer(tmp_path, source, capacity=capacity, trainers=trainers)
    async with run_site(worker, path):
        await run_lease(worker, "box:1")  # Its exception ends the loaded process.
        (tmp_path / "code/hang").touch()
        await worker.send_grant("box:2")
        (import_id,) = await read_process_ids(tmp_path / "code/import")
        await worker.send_message(Revoke("box:2"))
        assert (await worker.receive_message(Release)).outcome == "revoked"
        assert not has_exited(import_id)
        await worker.send_grant("box:3", trainer="other", members=[Member("next")])
        (training_id,) = await read_process_ids(tmp_path / "code/training")

        if max_suspended_leases:
            assert len(os.sched_getaffinity(import_id) | os.sched_getaffinity(training_id)) == 1
        else:
            await wait_until(lambda: has_exited(import_id))


async def test_idle_trainer_is_stopped_and_keeps_the_children_of_its_import(worker, tmp_path):
    source = """
    import multiprocessing
    pool = multiprocessing.get_context("fork").Pool(1)

    def train(model, context):
        multiprocessing.get_context("spawn").Lock()  # Starts the resource tracker.
        Path("pids").write_text(f"{os.getpid()} {pool.apply(os.getpid)}\\n")
        return TrainResult(model, 1)
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(worker, "box:1")
        process_ids = await read_process_ids(tmp_path / "code")
        await wait_until(lambda: all(map(is_stopped, process_ids)))

        assert (await run_lease(worker, "box:2")).outcome == "uploaded"
        assert await read_process_ids(tmp_path / "code") == process_ids


@pytest.mark.slow
async def test_checks_and_idle_trainers_count_toward_the_process_limit(worker, tmp_path):
    source = """
    def has_exited(process_id): return not os.path.exists(f"/proc/{process_id}")
    with open("imports", "a+") as file:
        file.seek(0)
        other_ids = list(map(int, file.read().split()))
        print(os.getpid(), file=file)
    deadline = time.monotonic() + 5  # SIGKILL is asynchronous.
    while not all(map(has_exited, other_ids)):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    """
    trainers = {name: {"entry": "main", "directory": "code"} for name in ("trainer", "other")}
    capacity = ONE_SLOT | {"max_suspended_leases": 0}
    path = install_trainer(tmp_path, source, capacity=capacity, trainers=trainers)
    async with run_site(worker, path) as hello:
        assert hello.capacity.trainers == ("trainer", "other")
        for index in range(1, 4):
            release = await run_lease(worker, f"box:{index}", tenants=[f"tenant-{index}"])
            assert release.outcome == "uploaded"


@pytest.mark.parametrize(
    ("statement", "exit_code"),
    [("raise SystemExit(0)", 0), ("raise SystemExit(3)", 3), ("1 / 0", 1), ("return result", 0)],
)
async def test_forked_child_does_not_answer_the_agent(worker, tmp_path, statement, exit_code):
    source = f"""
    def train(model, context):
        result = TrainResult(model, 1)
        if os.fork() == 0:
            {statement}
        exit_code = os.waitstatus_to_exitcode(os.wait()[1])
        return TrainResult({{"weight": model["weight"] + 1 + exit_code}}, 1)
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"

    assert get_delta(worker, "box:1")["weight"][0] == 1 + exit_code


@pytest.mark.slow
async def test_hung_and_slow_imports_share_one_process_with_leases(worker, tmp_path, monkeypatch):
    monkeypatch.setattr("lomara.agent.site.pool._CHECK_TIME_SLICE_SECONDS", 0.2)
    monkeypatch.setattr("lomara.agent.site.pool._MAX_EXEMPT_CHECK_BYTES", 0)
    install_trainer(tmp_path, "time.sleep(0.3)")
    (tmp_path / "code/hung.py").write_text("import time; time.sleep(120)")
    hung, slow = (
        Program(name, TrainerPolicy(entry=name, directory=str(tmp_path / "code")))
        for name in ("hung", "main")
    )
    pool = TrainerPool(tmp_path)
    hung_check = asyncio.create_task(pool.find_load_error(hung))
    try:
        async with asyncio.timeout(100):
            await asyncio.sleep(0)
            assert await pool.find_load_error(slow) is None
            await asyncio.sleep(0.2)  # The hung check evicts the idle process.
            process = await pool.acquire_process(slow, 1, frozenset())
            await process.wait_until_loaded()
            pool.release_process(process)
        assert not hung_check.done()
    finally:
        hung_check.cancel()
        await asyncio.wait([hung_check])
        await pool.close()


@pytest.mark.slow
async def test_hung_check_backs_off_after_it_has_delayed_a_lease(tmp_path, monkeypatch):
    monkeypatch.setattr("lomara.agent.site.pool._CHECK_TIME_SLICE_SECONDS", 0.2)
    monkeypatch.setattr("lomara.agent.site.pool._MAX_EXEMPT_CHECK_BYTES", 0)
    monkeypatch.setattr("lomara.agent.site.pool._CHECK_BACKOFF_FACTOR", 10_000, raising=False)
    install_trainer(tmp_path, "")
    (tmp_path / "code/hung.py").write_text("import time; time.sleep(120)")
    hung, working = (
        Program(name, TrainerPolicy(entry=name, directory=str(tmp_path / "code")))
        for name in ("hung", "main")
    )
    pool = TrainerPool(tmp_path)
    hung_check = asyncio.create_task(pool.find_load_error(hung))
    try:
        await wait_until(lambda: pool._checking)  # Otherwise the lease can precede the check.
        (check_process,) = pool._checking
        process = await pool.acquire_process(working, 1, frozenset())
        await process.wait_until_loaded()
        await wait_until(check_process._loading.done)  # The check sees its preemption in the lease.
        await asyncio.sleep(0.01)
        process.request_count = 1  # A check never evicts a process before its first request.
        pool.release_process(process)
        await asyncio.sleep(0.3)

        assert process.is_alive
    finally:
        hung_check.cancel()
        await asyncio.wait([hung_check])
        await pool.close()


async def test_trainer_that_deletes_a_generated_module_is_reused(worker, tmp_path):
    source = """
    import sys, tempfile
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "generated.py").touch()
        sys.path.append(directory)
        import generated
    with open("imports", "a") as file:
        file.write("x")
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        for index in (1, 2):
            assert (await run_lease(worker, f"box:{index}")).outcome == "uploaded"

    assert (tmp_path / "code/imports").read_text() == "x"


@pytest.mark.parametrize("is_child_joined", [True, False])
async def test_forkserver_alone_does_not_prevent_reuse(worker, tmp_path, is_child_joined):
    source = f"""
    import multiprocessing

    def train(model, context):
        child = multiprocessing.get_context("forkserver").Process(target=time.sleep, args=[120])
        child.start()
        if {is_child_joined}:
            child.kill()
            child.join()
        Path(f"pid-{{os.getpid()}}").touch()
        return TrainResult(model, 1)
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        for index in (1, 2):
            assert (await run_lease(worker, f"box:{index}")).outcome == "uploaded"

    assert len(list(tmp_path.glob("code/pid-*"))) == (1 if is_child_joined else 2)


@contextlib.asynccontextmanager
async def run_blocked_check(directory, monkeypatch, initial_bytes=0, later_bytes=0):
    """Yield a pool for one process, and the task and process ID of a check that holds it."""
    monkeypatch.setattr("lomara.agent.site.pool._CHECK_TIME_SLICE_SECONDS", 600)
    monkeypatch.setattr("lomara.agent.site.pool._CHECK_BACKOFF_FACTOR", 0)
    source = f"""
    data = b"x" * {initial_bytes}
    Path("pids").write_text(f"{{os.getpid()}}\\n")
    while not Path("allocate").exists():
        time.sleep(0.01)
    data = b"x" * {later_bytes}
    while not Path("finish").exists():
        time.sleep(0.01)
    """
    install_trainer(directory, source)
    (directory / "code/working.py").write_text("def train(model, context): pass")
    pool = TrainerPool(directory)
    check = asyncio.create_task(pool.find_load_error(create_program(directory, "main")))
    try:
        yield pool, check, (await read_process_ids(directory / "code"))[0]
    finally:
        check.cancel()
        await asyncio.wait([check])
        await pool.close()


def set_available_bytes(monkeypatch, available_bytes):
    monkeypatch.setattr("lomara.agent.site.pool.read_available_bytes", lambda: available_bytes)


@pytest.mark.parametrize(("size", "available_bytes"), [(0, 0), (260 * 10**6, 2 * 10**9)])
async def test_lease_does_not_wait_for_a_hung_check(tmp_path, monkeypatch, size, available_bytes):
    set_available_bytes(monkeypatch, available_bytes)
    program = create_program(tmp_path, "working")
    async with run_blocked_check(tmp_path, monkeypatch, size) as (pool, check, _):
        async with asyncio.timeout(1):  # It can expire only if acquire_process suspends.
            process = await pool.acquire_process(program, 1, frozenset())
        pool.release_process(process)
        (tmp_path / "code/allocate").touch()
        (tmp_path / "code/finish").touch()

        await wait_until(check.done)
        assert check.result() is None
        assert process.is_alive


async def test_check_that_grows_beyond_the_process_limit_restarts_within_it(tmp_path, monkeypatch):
    set_available_bytes(monkeypatch, 10**9)
    program = create_program(tmp_path, "working")
    async with run_blocked_check(tmp_path, monkeypatch, 0, 260 * 10**6) as (pool, check, check_id):
        async with asyncio.timeout(1):
            process = await pool.acquire_process(program, 1, frozenset())
        (tmp_path / "code/allocate").touch()
        await wait_until(lambda: has_exited(check_id))
        (tmp_path / "code/finish").touch()
        await process.stop()
        pool.release_process(process)

        await wait_until(check.done)
        assert check.result() is None


@pytest.mark.parametrize("has_spare_memory", [True, False])
async def test_first_import_continues_beside_another_lease(tmp_path, monkeypatch, has_spare_memory):
    monkeypatch.setattr("lomara.agent.site.pool._MIN_EXEMPT_CHECK_BYTES", 0)
    set_available_bytes(monkeypatch, 10**10 if has_spare_memory else 0)
    install_trainer(tmp_path, 'while not Path("finish").exists(): time.sleep(0.01)')
    (tmp_path / "code/working.py").write_text("def train(model, context): pass")
    slow, working = (create_program(tmp_path, name) for name in ("main", "working"))
    pool = TrainerPool(tmp_path)  # Its limit is one process.
    try:
        pool.release_process(importing := await pool.acquire_process(slow, 1, frozenset()))
        other = await pool.acquire_process(working, 1, frozenset())
        await other.wait_until_loaded()
        other.request_count = 1
        pool.release_process(other)
        assert importing.is_alive == has_spare_memory
        (tmp_path / "code/finish").touch()
        pool.release_process(process := await pool.acquire_process(slow, 1, frozenset()))
        await process.wait_until_loaded()

        assert (process is importing) == has_spare_memory
        assert not other.is_alive
    finally:
        await pool.close()


async def test_large_hung_check_is_exempt_until_the_headroom_is_used(tmp_path, monkeypatch):
    monkeypatch.setattr(TrainerProcess, "measure_usage", lambda _: ResourceUsage(0, 3 * 10**9))
    set_available_bytes(monkeypatch, 5 * 10**9)
    program = create_program(tmp_path, "working")
    async with run_blocked_check(tmp_path, monkeypatch) as (pool, _, check_id):
        async with asyncio.timeout(60):  # The check's time slice is 600 s.
            process = await pool.acquire_process(program, 1, frozenset())
        assert not has_exited(check_id)

        set_available_bytes(monkeypatch, 3 * 10**9)
        await wait_until(lambda: has_exited(check_id))
        pool.release_process(process)


@pytest.mark.parametrize(("available_bytes", "expected_count"), [(10**10, 4), (0, 6)])
async def test_alternating_datasets_stop_repeating_a_slow_import_while_memory_is_spare(
    tmp_path, monkeypatch, available_bytes, expected_count
):
    monkeypatch.setattr("lomara.agent.site.pool._MIN_EXEMPT_CHECK_BYTES", 0)
    set_available_bytes(monkeypatch, available_bytes)
    install_trainer(tmp_path, "")
    pool, processes = TrainerPool(tmp_path), set()  # Its limit is one process.
    try:
        for dataset in "ababab":
            program = dataclasses.replace(
                create_program(tmp_path, "main"), dataset_settings=dataset
            )
            processes.add(process := await pool.acquire_process(program, 1, frozenset()))
            await process.wait_until_loaded()
            process.request_count, process.load_seconds = 1, 15.0
            pool.release_process(process)
        assert len(processes) == expected_count

        set_available_bytes(monkeypatch, 0)
        await wait_until(lambda: sum(x.is_alive for x in processes) == 1)
    finally:
        await pool.close()
        await asyncio.gather(*(x.stop() for x in processes))
