"""A trainer may run the main module again, as Lightning does for each further device."""

import shutil

import numpy as np
import pytest
from support.policies import write_policy
from support.scripted_trainers import set_model  # noqa: F401
from support.sites import compute_source_digest, get_delta, run_lease, run_site

from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically

pytestmark = pytest.mark.slow

# Like Lightning, it starts no replica once its process has a rank.
TRAINER = """
import os, subprocess, sys
from lomara.trainer import TrainResult

COMMAND = [sys.executable, "-m", sys.modules["__main__"].__spec__.name, *sys.argv[1:]]

def train(model, context):
    if os.environ.get("RANK") == "1":
        print(context.config["step"] + model["weight"][0])
        return None
    assert "RANK" not in os.environ
    os.environ["RANK"] = "0"
    output = subprocess.check_output(COMMAND, env=os.environ | {"RANK": "1"})
    return TrainResult({"weight": model["weight"] + float(output)}, 1)
"""
DIGEST = compute_source_digest(TRAINER)
TRAINERS = {"trainer": {"entry": "trainer", "directory": "code"}}


@pytest.mark.parametrize("trainer", ["trainer", f"bundle:{DIGEST}"], ids=["installed", "bundle"])
async def test_replica_makes_the_same_call_in_each_lease(worker, tmp_path, trainer):
    if trainer != "trainer" and not shutil.which("bwrap"):
        pytest.skip("needs bubblewrap")
    worker.model = bytes(serialize_tensors({"weight": np.full(1, 10, np.float32)}))
    for name in ("code", f"lomara-agent/bundles/{DIGEST}"):
        write_directory_atomically(tmp_path / name, {"trainer.py": TRAINER.encode()})
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS, bundles={})):
        for step in (1, 2):
            fields = {"trainer": trainer, "configs": [{"step": step}]}
            assert (await run_lease(worker, f"box:{step}", **fields)).outcome == "uploaded"

    assert [get_delta(worker, lease)["weight"][0] for lease in worker.uploads] == [11, 12]


async def test_replica_of_a_replica_fails_and_names_the_alternative(worker, tmp_path):
    source = TRAINER.partition("def train")[0] + "def train(*_): subprocess.check_call(COMMAND)"
    write_directory_atomically(tmp_path / "code", {"trainer.py": source.encode()})
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        assert (await run_lease(worker, "box:1")).error_type == "CalledProcessError"

    assert "ddp_spawn" in (tmp_path / "lomara-agent/trainer-logs/trainer.log").read_text()
