"""A box that has moved to a worker of an earlier release during a lease."""

import numpy as np
from support.scripted_trainers import install_trainer
from support.sites import run_site

from lomara.protocol.box import Release
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

TRAINER = """
    def train(model, context): return TrainResult(model, context.config["count"])
"""


async def test_member_sample_counts_are_omitted_unless_the_welcome_accepts_them(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))
    async with run_site(worker, install_trainer(tmp_path, TRAINER)):
        await worker.send_grant(
            "box:1",
            members=[Member("x"), Member("y")],
            base_versions=[0, 0],
            configs=[{"count": 5}, {"count": 9}],
            member_scalars=dict.fromkeys("xy", ("loss",)),
        )
        assert (await worker.receive_message(Release)).outcome == "uploaded"

    assert b"member_sample_counts" not in worker.received_bytes
