"""Real trainer processes under a site's policy, against a scripted worker."""

import json
import os
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from support.policies import MARKER, write_policy
from support.scripted_trainers import install_trainer
from support.scripted_worker import ScriptedWorker, wait_until
from support.sites import get_delta, has_exited, run_lease, run_site

from lomara.agent.site.policy import load_policy
from lomara.agent.site.service import open_site
from lomara.protocol.box import Evaluation, Receipt, Release, Resolve, Revoke
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

MODEL = {
    "weight": np.zeros(6, np.float32),
    "half": np.ones((2, 2), ml_dtypes.bfloat16),
    "count": np.array(3),
}


@pytest.fixture(autouse=True)
def set_model(worker: ScriptedWorker) -> None:
    worker.model = bytes(serialize_tensors(MODEL))


@pytest.fixture
def state_path(tmp_path: Path) -> Path:
    return tmp_path / "lomara-agent"


@pytest.mark.slow
async def test_update_keeps_dtypes_and_is_logged(worker, tmp_path, state_path):
    async with run_site(worker, write_policy(tmp_path, scalars=["loss"])):
        await worker.send_grant("box:2", evaluate=True)
        evaluation = await worker.receive_message(Evaluation)
        await worker.receive_message(Release)
        await worker.send_grant("box:1")
        release = await worker.receive_message(Release)
        await wait_until(lambda: not any((state_path / "leases").iterdir()))

    assert evaluation == Evaluation("box:2", 4, {"task": {"loss": 0.0}})
    assert release == Release("box:1", "uploaded")  # The policy allows no timings.
    request, _ = worker.uploads["box:1"]
    assert request.scalars == {"task": {"loss": 0.25}}
    for name, delta in get_delta(worker, "box:1").items():
        assert (delta.dtype, delta.shape) == (MODEL[name].dtype, MODEL[name].shape)
        assert (delta == 1).all()
    entries = [json.loads(line) for line in (state_path / "egress.jsonl").read_text().splitlines()]
    kinds = [entry.get("content", {}).get("type", entry["message"]) for entry in entries]
    assert kinds == ["hello", "evaluation", "release", "update", "release"]
    assert entries[3]["digest"] == request.digest


@pytest.mark.slow
async def test_failures_report_only_their_type(worker, tmp_path, state_path):
    expected_types = {
        "raise": "ValueError",
        "exit": "SystemExit",
        "crash": "trainer_exited",
        "extra_tensor": "invalid_tensors",
        "nan": "invalid_tensors",
        "none": None,
    }
    async with run_site(worker, write_policy(tmp_path)):
        for index, (mode, expected_type) in enumerate(expected_types.items(), start=1):
            release = await run_lease(worker, f"box:{index}", configs=[{"mode": mode}])
            assert release.error_type == expected_type

    assert list(worker.uploads) == ["box:6"]
    assert MARKER.encode() not in worker.received_bytes
    assert f"cannot parse {MARKER}" in (state_path / "trainer-logs/trainer.log").read_text()


async def test_revocation_kills_the_trainer_and_its_children(worker, tmp_path, state_path):
    child_path = state_path / "tasks/task/child"
    async with run_site(worker, write_policy(tmp_path)):
        await worker.send_grant("box:1", configs=[{"mode": "hang"}])
        await wait_until(lambda: child_path.exists() and child_path.read_text())
        await worker.send_message(Revoke("box:1"))

        assert (await worker.receive_message(Release)).outcome == "revoked"
        assert has_exited(int((state_path / "tasks/task/pid").read_text()))
        await wait_until(lambda: has_exited(int(child_path.read_text())))


@pytest.mark.slow
async def test_overrunning_trainer_is_killed(worker, tmp_path, state_path):
    async with run_site(worker, write_policy(tmp_path)):
        # On a busy machine, a short lease expires before its trainer has the request.
        for seconds in (1, 4, 16, 48):
            fields = {"configs": [{"mode": "hang"}], "timeout_seconds": seconds}
            assert (await run_lease(worker, f"box:{seconds}", **fields)).outcome == "expired"
            if (state_path / "tasks/task/child").exists():
                break
        hung_pid = int((state_path / "tasks/task/pid").read_text())

        assert (await run_lease(worker, "box:99")).outcome == "uploaded"
        assert has_exited(hung_pid)


@pytest.mark.slow
async def test_process_is_reused_within_a_tenant_only(worker, tmp_path, state_path):
    pids = []
    async with run_site(worker, write_policy(tmp_path)):
        for index, tenant in enumerate(["first", "second", "first"], start=1):
            await run_lease(worker, f"box:{index}", tenants=[tenant], members=[Member(tenant)])
            pids.append(int((state_path / f"tasks/{tenant}/pid").read_text()))

    assert pids[0] == pids[2] != pids[1]
    assert os.getpid() not in pids
    assert all(map(has_exited, pids))


async def test_task_name_that_is_not_a_name_is_refused(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path)):
        release = await run_lease(worker, "box:1", members=[Member("a/b")])

    assert (release.outcome, release.error_type) == ("refused", "name")


@pytest.mark.slow
async def test_residual_of_an_update_applies_only_after_its_receipt(worker, tmp_path, state_path):
    # The small deltas are 0.38 of an int8 level, so they appear only with a residual.
    fields = {"encoding": "int8", "configs": [{"mode": "uneven"}]}
    worker.upload_reply = "pending"
    path = write_policy(tmp_path)
    async with run_site(worker, path):
        await run_lease(worker, "box:1", **fields)
        await run_lease(worker, "box:2", **fields)
    assert len(list(state_path.glob("leases/*/update.safetensors"))) == 2

    async with run_site(worker, path) as hello:
        assert sorted(hello.uploaded) == ["box:1", "box:2"]
        for request in [await worker.receive_message(Resolve) for _ in hello.uploaded]:
            await worker.send_message(Receipt(request.lease))
        await run_lease(worker, "box:3", **fields)

    levels = [get_delta(worker, f"box:{index}")["weight"][1] for index in (1, 2, 3)]
    assert levels == [0, 0, 1]


async def test_single_task_trainer_serves_a_merged_job(worker, tmp_path):
    zeros = np.zeros(3, np.float32)
    worker.model = bytes(serialize_tensors({"weight": zeros, "a/head": zeros, "b/head": zeros}))
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(
            worker,
            "box:1",
            members=[Member("a", ("head",)), Member("b", ("head",))],
            base_versions=[0, 0],
            configs=[{"factor": 3}, {"factor": -1}],
            measure_affinity=True,
        )

    delta = get_delta(worker, "box:1")
    assert {name: delta[name][0] for name in delta} == {"weight": 1, "a/head": 3, "b/head": -1}
    np.testing.assert_allclose(worker.uploads["box:1"][0].affinity, [[1, -1], [-1, 1]])


async def test_complex_integer_and_boolean_trunks_take_the_members_mean(worker, tmp_path):
    source = """
    def train(model, context):
        step = context.config["step"]
        model["complex"] += step * 1j
        model["count"] += step
        model["mask"] |= step > 0
        return TrainResult(model, 1)
    """
    dtypes = {"complex": np.complex64, "count": np.int64, "mask": np.bool_}
    worker.model = bytes(serialize_tensors({name: np.zeros(1, dtypes[name]) for name in dtypes}))
    async with run_site(worker, install_trainer(tmp_path, source)):
        await run_lease(
            worker,
            "box:1",
            members=list(map(Member, "abc")),
            base_versions=[0] * 3,
            configs=[{"step": step} for step in (0, 2, 7)],
        )

    delta = get_delta(worker, "box:1")
    assert {name: delta[name][0] for name in delta} == {"complex": 3j, "count": 3, "mask": 1}


async def test_affinity_excludes_normalization_statistics(worker, tmp_path):
    names = ("weight", "norm.running_var", "moments", "a/head", "b/head")
    worker.model = bytes(serialize_tensors(dict.fromkeys(names, np.zeros(3, np.float32))))
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(
            worker,
            "box:1",
            members=[Member("a", ("head",)), Member("b", ("head",))],
            base_versions=[0, 0],
            configs=[{"factor": factor, "mode": "statistics"} for factor in (3, -1)],
            measure_affinity=True,
            buffer_tensors=("mom*",),
        )

    assert get_delta(worker, "box:1")["norm.running_var"][0] == 1001
    np.testing.assert_allclose(worker.uploads["box:1"][0].affinity, [[1, -1], [-1, 1]])


@pytest.mark.parametrize("name", ["PositionalClient", "record_app"])
async def test_flower_client_trains_unedited(worker, tmp_path, name):
    pytest.importorskip("flwr")
    worker.model = bytes(serialize_tensors({str(index): np.zeros(2) for index in range(12)}))
    async with run_site(worker, write_policy(tmp_path, f"flower_apps:{name}")):
        await run_lease(worker, "box:1")
        await run_lease(worker, "box:2", base_versions=[1])

    request, _ = worker.uploads["box:2"]
    assert (request.sample_count, request.scalars) == (5, {"task": {"loss": 2}})
    assert all(delta[0] == int(name) for name, delta in get_delta(worker, "box:2").items())


async def test_broken_trainer_is_reported_at_start(tmp_path):
    with pytest.raises(LomaraError, match=r"trainers.trainer .*No module named 'missing'"):
        async with open_site(load_policy(write_policy(tmp_path, "missing:train"))):
            pass


async def test_second_agent_on_one_state_directory_is_refused(tmp_path):
    policy = load_policy(write_policy(tmp_path))
    async with open_site(policy):
        with pytest.raises(LomaraError, match="another agent"):
            async with open_site(policy):
                pass


async def test_unusable_state_directory_is_named(tmp_path):
    policy = load_policy(write_policy(tmp_path, state_directory="samples.txt"))

    with pytest.raises(LomaraError, match=r"state_directory .*samples.txt is not a writable"):
        async with open_site(policy):
            pass
