"""A sample count with a fraction is sent exactly, or fails its lease."""

import msgspec
import pytest
from support.scripted_trainers import install_trainer, set_model
from support.sites import run_lease, run_site

from lomara.protocol.box import Evaluation
from lomara.protocol.tasks import PrivacySpec

__all__ = ["set_model"]

SOURCE = """
    from fractions import Fraction
    def train(model, context): return TrainResult(model, Fraction(context.config["count"]))
    def evaluate(model, context): return EvaluationResult(Fraction(2, 5), {"loss": 1})
"""


async def test_fraction_is_sent_only_if_the_grant_accepts_it(worker, tmp_path):
    fraction, integer = {"configs": [{"count": 0.4}]}, {"configs": [{"count": 3}]}
    async with run_site(worker, install_trainer(tmp_path, SOURCE)):
        await run_lease(worker, "box:1", accepts_fractional_counts=True, **fraction)
        await run_lease(worker, "box:2", **integer)
        await run_lease(worker, "box:3", privacy=PrivacySpec(1.0, 1.0), **fraction)
        releases = [
            await run_lease(worker, "box:4", **fraction),
            await run_lease(worker, "box:5", evaluate=True),
        ]
        await worker.send_grant("box:6", evaluate=True, accepts_fractional_counts=True)
        evaluation = await worker.receive_message(Evaluation)

    counts = [request.sample_count for request, _ in worker.uploads.values()]
    assert msgspec.json.encode(counts) == b"[0.4,3,1]"
    assert [release.error_type for release in releases] == [
        "fractional_sample_count",
        "fractional_sample_count",
    ]
    assert evaluation.sample_count == pytest.approx(0.4)
