"""A failure on a box stays with the lease, the trainer or the dataset that has it."""

import asyncio
import os
import signal

import pytest
from support.scripted_trainers import TRAINER, install_trainer, set_model
from support.scripted_worker import wait_until
from support.sites import get_delta, has_exited, run_lease, run_site

from lomara.protocol.box import Evaluation, Release, Revoke
from lomara.protocol.tasks import Member

__all__ = ["set_model"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("statement", "expected_type"),
    [
        ("raise ValueError", "ValueError"),
        ("sys.exit(3)", "SystemExit"),
        ("os._exit(1)", "trainer_exited"),
        ("return {'loss': 1}", "TypeError"),
        ("return EvaluationResult(-1, {})", "invalid_result"),
        ("return EvaluationResult(0, {})", "evaluate.no_samples"),
        ("return None", "no_evaluation"),
    ],
)
async def test_failure_in_evaluate_keeps_the_training(worker, tmp_path, statement, expected_type):
    path = install_trainer(tmp_path, f"def evaluate(model, context): {statement}")
    async with run_site(worker, path):
        release = await run_lease(worker, "box:1", evaluate=True)
        await run_lease(worker, "box:2")

    assert (release.outcome, release.error_type) == ("failed", expected_type)
    assert get_delta(worker, "box:2")["weight"][0] == 1


async def test_exception_in_evaluate_leaves_no_state_for_the_next_lease(worker, tmp_path):
    source = """
        STEPS = [1]
        def evaluate(model, context):
            STEPS.append(100)
            raise ValueError
        def train(model, context): return TrainResult({"weight": model["weight"] + STEPS[-1]}, 1)
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(worker, "box:1", evaluate=True)
        await run_lease(worker, "box:2")

    assert get_delta(worker, "box:2")["weight"][0] == 1


@pytest.mark.parametrize("value", ["inf", "-inf", "nan", "1e31"])
async def test_non_finite_scalar_is_sent_as_its_marker(worker, tmp_path, value):
    source = f"""
        SCALARS = {{"loss": float("{value}"), "accuracy": 0.5, "undeclared": float("nan")}}
        def train(model, context): return TrainResult(model, 1, SCALARS)
        def evaluate(model, context): return EvaluationResult(1, SCALARS)
    """
    expected = {"task": {"not_finite.loss": 1.0, "accuracy": 0.5}}
    async with run_site(worker, install_trainer(tmp_path, source)):
        await worker.send_grant("box:1", evaluate=True)
        assert (await worker.receive_message(Evaluation)).scalars == expected
        await worker.receive_message(Release)
        await run_lease(worker, "box:2", scalars=("loss", "accuracy", "not_finite.loss"))
        await run_lease(worker, "box:3")

    # A worker rejects an update with a scalar that its grant omits.
    assert worker.uploads["box:3"][0].scalars == {"task": {"accuracy": 0.5}}
    assert worker.uploads["box:2"][0].scalars == expected


async def test_lease_after_a_hung_evaluation_trains(worker, tmp_path):
    source = "def evaluate(model, context): Path('started').touch(); time.sleep(600)"
    async with run_site(worker, install_trainer(tmp_path, source)):
        await worker.send_grant("box:1", evaluate=True)
        await wait_until((tmp_path / "code/started").exists)
        await worker.send_message(Revoke("box:1"))
        await worker.receive_message(Release)

        assert (await run_lease(worker, "box:2")).outcome == "uploaded"


async def test_lease_after_a_revoked_evaluation_evaluates(worker, tmp_path):
    source = """
    def evaluate(model, context):
        if not Path("started").exists():
            Path("started").touch()
            time.sleep(600)
        return EvaluationResult(3, {"loss": 0.5})
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        await worker.send_grant("box:1", evaluate=True)
        await wait_until((tmp_path / "code/started").exists)
        await worker.send_message(Revoke("box:1"))
        await worker.receive_message(Release)
        await worker.send_grant("box:2", evaluate=True)
        await wait_until(lambda: b'"outcome":"evaluated"' in worker.received_bytes)

    assert b'"loss":0.5' in worker.received_bytes


async def test_box_offers_the_trainers_and_datasets_that_work(worker, tmp_path, caplog):
    trainers = {
        "import": {"entry": "missing"},
        "directory": {"entry": "main", "directory": "missing"},
        "python": {"entry": "main", "directory": "code", "python": "samples.txt"},
        "trainer": {"entry": "main", "directory": "code"},
    }
    datasets = {"unmounted": {"path": "missing"}, "data": {"path": "samples.txt"}}
    path = install_trainer(tmp_path, trainers=trainers, datasets=datasets)
    async with run_site(worker, path) as hello:
        assert (await run_lease(worker, "box:1")).outcome == "uploaded"

    assert (hello.capacity.trainers, hello.capacity.datasets) == (("trainer",), ("data",))
    for text in ("No module named 'missing'", "datasets.unmounted", "trainers.python"):
        assert text in caplog.text


@pytest.mark.parametrize("statement", ["pass", "os.setsid()"])
async def test_killed_trainer_with_a_forked_child_fails_at_once(worker, tmp_path, statement):
    source = f"""
    def train(model, context):
        if os.fork() == 0:
            {statement}
            Path("pids.new").write_text(f"{{os.getppid()}} {{os.getpid()}}")
            os.rename("pids.new", "pids")
        time.sleep(600)
    """
    async with run_site(worker, install_trainer(tmp_path, source)):
        await worker.send_grant("box:1")
        await wait_until((tmp_path / "code/pids").exists)
        trainer_pid, child_pid = map(int, (tmp_path / "code/pids").read_text().split())
        os.kill(trainer_pid, signal.SIGKILL)
        release = await worker.receive_message(Release)

        assert (release.outcome, release.error_type) == ("failed", "trainer_exited")
        await wait_until(lambda: has_exited(child_pid))


@pytest.mark.slow
async def test_import_continues_through_revoked_leases(worker, tmp_path):
    source = """
    with open("imports", "a") as file:
        file.write("x")
    while Path("blocked").exists():
        time.sleep(0.01)
    """
    imports_path, blocked_path = tmp_path / "code/imports", tmp_path / "code/blocked"
    tenants = [f"tenant-{index}" for index in range(6)]  # More than the pool's limit.
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(worker, "box:1")
        blocked_path.touch()
        for index, tenant in enumerate(tenants * 2, start=2):
            await worker.send_grant(f"box:{index}", tenants=[tenant])
            await wait_until(lambda: len(imports_path.read_text()) >= 2)
            await asyncio.sleep(0.05)
            await worker.send_message(Revoke(f"box:{index}"))
            assert (await worker.receive_message(Release)).outcome == "revoked"
        assert len(imports_path.read_text()) == 2  # One import has served all those leases.
        blocked_path.unlink()
        for index, tenant in enumerate(tenants, start=20):
            assert (await run_lease(worker, f"box:{index}", tenants=[tenant])).outcome == "uploaded"

    assert len(imports_path.read_text()) == 7


@pytest.mark.parametrize("change", ["edit", "lazy_helper", "symbolic_link"])
async def test_lease_runs_the_code_that_is_installed_now(worker, tmp_path, change):
    source = """
    def train(model, context):
        import helper
        return TrainResult({"weight": model["weight"] + STEP * helper.FACTOR}, 1)
    """
    path = install_trainer(tmp_path, source)
    code = tmp_path / "code"
    (code / "helper.py").write_text("FACTOR = 1")
    code.symlink_to(code.rename(tmp_path / "first"))
    async with run_site(worker, path):
        await run_lease(worker, "box:1")
        if change == "symbolic_link":
            (tmp_path / "second").mkdir()
            (tmp_path / "second/main.py").write_text(TRAINER.replace("STEP = 1", "STEP = 2"))
            code.unlink()
            code.symlink_to("second")
        else:
            source_path = code / ("main.py" if change == "edit" else "helper.py")
            status = source_path.stat()
            source_path.write_text(source_path.read_text().replace(" = 1", " = 2"))
            os.utime(source_path, ns=(status.st_atime_ns, status.st_mtime_ns))
        await run_lease(worker, "box:2")

    assert [get_delta(worker, f"box:{index}")["weight"][0] for index in (1, 2)] == [1, 2]


MERGED_GRANT = {
    "members": [Member("x"), Member("y")],
    "base_versions": [0, 0],
    "configs": [{}, {}],
    "member_scalars": dict.fromkeys("xy", ("loss",)),
}


@pytest.mark.parametrize(
    ("is_accepted", "expected"),
    [(True, ("uploaded", "train.KeyError")), (False, ("failed", "KeyError"))],
)
async def test_repeated_failure_of_one_member_is_reported_and_replaces_the_process(
    worker, tmp_path, is_accepted, expected
):
    source = """
        calls = []
        def train(model, context):
            calls.append(context.task)
            return TrainResult(model, {"x": len(calls)}[context.task])
    """
    worker.accepts_member_sample_counts = is_accepted
    async with run_site(worker, install_trainer(tmp_path, source)):
        assert (await run_lease(worker, "box:1", **MERGED_GRANT)).error_type == "KeyError"
        for lease in ("box:2", "box:3"):
            release = await run_lease(worker, lease, **MERGED_GRANT)
            assert (release.outcome, release.error_type) == expected

    uploads = [upload for upload, _ in worker.uploads.values()]
    counts = [(upload.sample_count, upload.member_sample_counts) for upload in uploads]
    assert counts == [(1, {"y": 0})] * 2 * is_accepted


async def test_isolated_failure_of_one_member_fails_the_lease(worker, tmp_path):
    source = """
        def train(model, context):
            return TrainResult(model, context.config["count"])
    """
    worker.accepts_member_sample_counts = True
    outcomes = []
    async with run_site(worker, install_trainer(tmp_path, source)):
        for number, config in enumerate([{}, {"count": 1}] * 2, 1):
            grant = MERGED_GRANT | {"configs": [{"count": 1}, config]}
            outcomes.append((await run_lease(worker, f"box:{number}", **grant)).outcome)

    assert outcomes == ["failed", "uploaded"] * 2


async def test_merged_update_has_a_marker_that_its_grant_omits(worker, tmp_path):
    source = 'def train(model, context): return TrainResult(model, 1, {"loss": float("nan")})'
    worker.accepts_member_sample_counts = True
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(worker, "box:1", **MERGED_GRANT)

    assert worker.uploads["box:1"][0].scalars == {task: {"not_finite.loss": 1.0} for task in "xy"}
