"""Each group of a split inherits the trunk's residual and its own heads', once."""

import numpy as np
import pytest
from support.policies import write_policy
from support.scenario import FAMILY, Scenario
from support.scripted_worker import wait_until
from support.sites import get_delta, run_lease, run_site

from lomara.core.commands import SplitJob
from lomara.protocol.box import Receipt, Rejection, Resolve
from lomara.protocol.link import UpdateRejected
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors


def prepare_grant(worker, tasks, version, head="weight", marker="first", **fields):
    """Set the worker's model. The small deltas are 0.38 of an int8 level."""
    names = [f"{task}/weight" for task in tasks] if tasks[1:] and head == "weight" else ["weight"]
    worker.model = bytes(serialize_tensors({name: np.zeros(3, np.float32) for name in names}))
    worker.upload_reply = "pending"
    return fields | {
        "encoding": "int8",
        "configs": [{"mode": "uneven"}] * len(tasks),
        "members": [Member(task, (head, marker)) for task in tasks],
        "base_versions": [version] * len(tasks),
    }


async def train_version(worker, tasks, version, **fields):
    """Return the level of the first task's small delta."""
    lease = f"box:{version + 1}"
    await run_lease(worker, lease, **prepare_grant(worker, tasks, version, **fields))
    await worker.send_message(Receipt(lease))
    delta = get_delta(worker, lease)
    return delta.get(f"{tasks[0]}/weight", delta.get("weight"))[1]


@pytest.mark.slow
@pytest.mark.parametrize("head", ["weight", "other"])
@pytest.mark.parametrize(
    ("jobs", "expected"),
    [("ab a b a b", [0, 1, 1, 0, 0]), ("abc ab a c", [0, 1, 0, 1]), ("ab c ad", [0, 0, 0])],
)
async def test_each_group_inherits_the_residual_once(worker, tmp_path, jobs, expected, head):
    async with run_site(worker, write_policy(tmp_path)):
        levels = [
            await train_version(worker, tasks, version, head=head)
            for version, tasks in enumerate(jobs.split())
        ]

    assert levels == expected


@pytest.mark.parametrize("fields", [{"discard_residual": True}, {"marker": "second"}])
async def test_rejected_box_or_task_with_another_id_inherits_nothing(worker, tmp_path, fields):
    async with run_site(worker, write_policy(tmp_path)):
        await train_version(worker, "ab", 0)

        assert await train_version(worker, "a", 1, **fields) == 0


async def test_rejected_update_does_not_consume_the_inherited_residual(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path)):
        await train_version(worker, "ab", 0)
        await run_lease(worker, "box:2", **prepare_grant(worker, "a", 1))
        await worker.send_message(Rejection("box:2", "stale", ""))

        assert await train_version(worker, "a", 2) == 1


@pytest.mark.parametrize(
    ("answer", "discard_residual", "expected_level"),
    [
        (Receipt("box:1"), False, 1),
        (Receipt("box:1"), True, 0),
        (Rejection("box:1", "invalid", ""), False, 0),
    ],
)
async def test_rounding_error_of_an_invalid_update_enters_no_later_one(
    worker, tmp_path, answer, discard_residual, expected_level
):
    """2.9. The residual of an acknowledged update can itself make the next one invalid."""
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(worker, "box:1", **prepare_grant(worker, "a", 0))
        await worker.send_message(answer)

        level = await train_version(worker, "a", 1, discard_residual=discard_residual)

    assert level == expected_level


@pytest.mark.parametrize("suffix", ["", ".json"])
async def test_damaged_file_does_not_fail_the_lease(worker, tmp_path, suffix):
    async with run_site(worker, write_policy(tmp_path)):
        await train_version(worker, "ab", 0)
        (key_path,) = tmp_path.glob("lomara-agent/residuals/*.json")
        await wait_until(key_path.with_suffix("").exists)
        key_path.with_suffix(suffix).write_bytes(b"damaged")

        assert await train_version(worker, "a", 1) == 0


async def test_group_waits_for_the_receipt_of_the_merged_update(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path)):
        await run_lease(worker, "box:1", **prepare_grant(worker, "ab", 0))
        await worker.send_grant("box:2", **prepare_grant(worker, "b", 1))
        assert await worker.receive_message(Resolve) == Resolve("box:1")
        await worker.send_message(Receipt("box:1"))
        await wait_until(lambda: "box:2" in worker.uploads)

    assert get_delta(worker, "box:2")["weight"][1] == 1


def test_groups_discard_the_residual_after_an_invalid_merged_update():
    scenario = Scenario()
    for name in "xy":
        scenario.submit(name, **FAMILY)
    scenario.compose("x")
    scenario.report(UpdateRejected(scenario.grant("a", "x"), "invalid", "its norm is too large"))

    scenario.apply(SplitJob([["x"], ["y"]]))

    assert [scenario.get_job(name).invalid_boxes for name in "xy"] == [{"a"}, {"a"}]
