"""Real agents behind a gateway with min_sum_size continue after it has lost what it held."""

import contextlib
import json
import shutil

import numpy as np
import pytest
from support.agents import run_agent
from support.blocking_trainer import BLOCK_FILE_NAME
from support.gateways import submit_task
from support.policies import write_policy
from support.waiting import wait_until

from lomara.agent.sum_ledger import SumLedger
from lomara.protocol.sum_members import create_sum_base

pytestmark = pytest.mark.slow

BOX_NAMES = ("pooled-0", "pooled-1", "pooled-2")


def test_task_continues_after_a_crash_an_old_disk_and_an_empty_disk(
    client, start_gateway, tmp_path
):
    """Each fault comes while the gateway holds two of the three updates that a version needs."""
    gateway = start_gateway("pooled", min_sum_size=2)
    state_directory, image_directory = gateway.directory / "state", tmp_path / "image"
    block_path = tmp_path / BOX_NAMES[-1] / BLOCK_FILE_NAME

    def block_last_box(version):
        block_path.with_suffix(".new").write_text(json.dumps({"pooled/train": version}))
        block_path.with_suffix(".new").replace(block_path)

    with contextlib.ExitStack() as stack:
        token = client.admin.create_site_token("pooled").token
        for name in BOX_NAMES:
            path = write_policy(tmp_path / name, "blocking_trainer", {"step": 1})
            path.with_name(BLOCK_FILE_NAME).write_text("{}")
            stack.enter_context(run_agent(path, token))
        block_last_box(0)
        wait_until(lambda: gateway.get_status().box_count == 3)
        keys = {"min_updates": 3, "target_updates": 3, "max_versions": 3, "max_staleness": 0}
        keys |= {"train_seconds": 1, "round_seconds": 100}
        submit_task(client, "pooled", {"weight": np.zeros(4, np.float32)}, dataset="data", **keys)

        for version, fault in enumerate(("crash", "old disk", "empty disk")):
            wait_until(lambda: gateway.count_held_updates() == 2)
            gateway.kill()
            if fault == "crash":
                for name in ("held", "sums"):
                    (state_directory / name).mkdir(exist_ok=True)
                    shutil.copytree(state_directory / name, image_directory / name)
            else:
                for name in ("held", "sums"):
                    shutil.rmtree(state_directory / name)
                if fault == "old disk":
                    shutil.copytree(image_directory, state_directory, dirs_exist_ok=True)
            wait_until(lambda: not gateway.count_workers())
            gateway.start()
            block_last_box(version + 1)
            wait_until(lambda: client.get_version("pooled").number > version)  # noqa: B023

    assert gateway.list_sent_sums() == [set(BOX_NAMES)] * 3
    assert client.pull_model("pooled").to_numpy()["weight"].tolist() == [3.0] * 4
    (path,) = (tmp_path / BOX_NAMES[0]).glob("*/sums/ledger.sqlite")
    lease_id, task_id = client.get_manifest("pooled").updates[0].lease, client.get_task("pooled").id
    (record,) = SumLedger(path).list_records(
        create_sum_base(lease_id, ["pooled"], [task_id], 2, "")
    )
    assert record.members.boxes == BOX_NAMES
