"""Rules of the policy that hold without the cluster's or the trainer's cooperation."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import get_delta, open_checked_site, run_lease, run_site

from lomara.protocol.box import SetSlices
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors

TRAINER = """
import time
from lomara.trainer import TrainResult

def train(model, context):
    time.sleep(context.config.get("seconds", 0))
    step = context.data_options.pop("step", 50)
    scalars = dict.fromkeys(["loss", "affinity", "timings"], 1.0)
    return TrainResult({name: x + step for name, x in model.items()}, 1, scalars)
"""


@pytest.fixture
def policy_path(worker, tmp_path):
    tensors = {name: np.zeros(1, np.float32) for name in ("weight", "a/head", "b/head")}
    worker.model = bytes(serialize_tensors(tensors))
    (tmp_path / "trainer.py").write_text(TRAINER)
    return write_policy(tmp_path, options={"step": 1}, trainers={"trainer": {"entry": "trainer"}})


async def test_affinity_and_timings_admit_no_metric_of_those_names(worker, policy_path):
    async with run_site(worker, policy_path):
        await run_lease(worker, "box:1", scalars=("loss", "affinity", "timings"))

    assert worker.uploads["box:1"][0].scalars == {"task": {"loss": 1.0}}


async def test_each_merged_member_gets_the_datasets_options(worker, policy_path):
    members = [Member(task, ("head",)) for task in "ab"]
    async with run_site(worker, policy_path):
        await run_lease(worker, "box:1", members=members, base_versions=[0, 0], configs=[{}, {}])

    assert [get_delta(worker, "box:1")[f"{task}/head"][0] for task in "ab"] == [1, 1]


@pytest.mark.parametrize(
    ("first_mbps", "limits", "expected_lease"),
    [(100.0, {"slot_count": 1}, "box:2"), (0.0, {"max_suspended_leases": 0}, "box:1")],
)
async def test_lower_capacity_applies_without_a_welcome(
    worker, policy_path, first_mbps, limits, expected_lease
):
    slices, outcomes = [], {}
    async with open_checked_site(policy_path) as site, worker.create_connector() as connector:
        site.record_slices = slices.append
        site.record_lease_end = lambda grant, outcome, _: outcomes.update({grant.lease: outcome})
        box = site.create_box("box", "site", connector)
        async with worker.run_box(box):
            for lease in ("box:1", "box:2"):
                await worker.send_grant(lease, configs=[{"seconds": 500}])
            await worker.send_message(SetSlices({"box:1": first_mbps}))
            await wait_until(lambda: slices)
            box.set_capacity(replace(box.capacity, **limits))

    assert outcomes == {"box:1": "vanished", "box:2": "vanished", expected_lease: "revoked"}
