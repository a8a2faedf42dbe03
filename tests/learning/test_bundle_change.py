"""A task changes from an installed trainer to a bundle, on a real agent."""

import shutil

import pytest
from support.hospitals import open_hospital
from support.waiting import wait_until

from lomara.protocol.errors import LomaraError

TRAINER = """
from lomara.trainer import TrainResult
def train(model, context):
    return TrainResult({"weight": model["weight"] + 3}, 5)
"""


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_new_code_trains_from_its_version_once_it_is_approved(cluster, tmp_path):
    (tmp_path / "code").mkdir()
    (tmp_path / "code/trainer.py").write_text(TRAINER)
    with open_hospital(cluster, tmp_path) as hospital:
        client = hospital.researcher
        digest = client.bundles.push_bundle(tmp_path / "code").digest
        hospital.submit_task("recoded", max_versions=2, max_staleness=0)
        hospital.run_command(
            "researcher", "task", "update", "recoded", f"bundle={digest}", "--from-version", 2
        )
        with pytest.raises(LomaraError, match="names bundle"):
            client.bundles.delete_bundle(digest)
        hospital.start_box("box", bundles={})
        wait_until(lambda: "approv" in client.get_task("recoded").share.reason)
        hospital.site.approve_bundle(digest)
        hospital.wait_for_task("recoded")

        weights = [client.pull_model("recoded", n).to_numpy()["weight"].mean() for n in range(3)]
        assert [weights[1] - weights[0], weights[2] - weights[1]] == pytest.approx([1, 3])
        bundles = [client.get_manifest("recoded", n).updates[0].bundle for n in (1, 2)]
        assert bundles == [None, digest]
