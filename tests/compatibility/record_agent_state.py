"""Wrote agent-state-COMMIT.tar.xz: `python record_agent_state.py OUTPUT_PATH`.

PYTHONPATH had that commit's `src` and `tests`. Each task's trainer has counted two leases, and the
update of lease box:99 has no answer.
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from support.policies import write_policy
from support.scripted_worker import ScriptedWorker, wait_until

from lomara.agent.site.policy import load_policy
from lomara.agent.site.service import open_site
from lomara.protocol.box import Grant, Release
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

DIGEST = "a" * 64
TRAINER = """
from lomara.trainer import TrainResult

def train(model, context):
    path = context.state_directory / "count"
    count = int(path.read_text()) + 1 if path.exists() else 1
    if context.task == "emptied":
        for other in context.state_directory.iterdir():
            other.unlink()
    path.write_text(str(count))
    return TrainResult({"weight": model["weight"] + count}, 1)
"""


async def record_state(directory: Path) -> None:
    has_bundles = hasattr(Grant, "bundle")  # The same release added task IDs.
    trainers = {"installed": "trainer", "emptied": "trainer"}
    keys = {"trainers": {"trainer": {"entry": "trainer"}}}
    (directory / "trainer.py").write_text(TRAINER)
    if has_bundles:
        keys["bundles"], trainers["bundled"] = {}, f"bundle:{DIGEST}"
        (code_directory := directory / "lomara-agent/bundles" / DIGEST).mkdir(parents=True)
        (code_directory / "trainer.py").write_text(TRAINER)
    async with (
        ScriptedWorker().serve() as worker,
        open_site(load_policy(write_policy(directory, **keys))) as site,
        worker.create_connector() as connector,
        worker.run_box(site.create_box("box", "site", connector)),
    ):
        worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))
        fields = {"task_ids": ("1000-a",)} if has_bundles else {}
        for index, (task, trainer) in enumerate(2 * list(trainers.items()), start=1):
            await worker.send_grant(
                f"box:{index}", members=[Member(task)], trainer=trainer, **fields
            )
            assert (await worker.receive_message(Release)).outcome == "uploaded"
        await wait_until(lambda: not any(directory.glob("lomara-agent/leases/*")))
        worker.upload_reply = "pending"
        await worker.send_grant("box:99", encoding="int8")
        await worker.receive_message(Release)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root, tarfile.open(sys.argv[1], "w:xz") as archive:
        asyncio.run(record_state(Path(root)))
        archive.add(root, ".")
