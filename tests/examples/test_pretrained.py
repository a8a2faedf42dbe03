"""The examples with a pretrained model, which is downloaded from Hugging Face on the first run."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

RUN_SCRIPT = Path(__file__).parents[2] / "examples" / "run.py"


def run_example(cluster, name):
    pytest.importorskip("transformers")
    environment = {**os.environ, "LOMARA_PROFILE": str(cluster.directory.operator_directory)}
    # An inherited timeout of over 24 days overflows the HTTP client's poll of a new connection.
    environment["HF_HUB_ETAG_TIMEOUT"] = "300"
    return subprocess.check_output([sys.executable, RUN_SCRIPT, name], env=environment, text=True)


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_bundle_trains_a_pinned_private_version_with_a_changed_learning_rate(cluster):
    output = run_example(cluster, "pretrained_private")

    # The noise cannot be seeded, so the accuracy has no lower bound to assert.
    assert re.search(r"pinned version 4, test accuracy: [01]\.", output)
    with cluster.create_client() as client:
        version, updates = client.get_version("triage"), client.get_manifest("triage").updates
        records = client.get_site("example-hospital").list_tasks()
    assert version.pinned
    assert 7 < version.epsilon <= 8
    assert [update.bundle for update in updates] == [records[0].spec.bundle] * 6
    assert [(x.spec.config["learning_rate"], x.update_count) for x in records] == [
        (1, 12),
        (0.5, 12),
    ]


def test_adapters_learn_and_each_box_downloads_the_encoder_once(cluster):
    output = run_example(cluster, "pretrained_lora")

    assert float(re.search(r"version 4, test accuracy: (\S+)", output)[1]) > 0.9
    model_mb, download_mb, upload_mb = map(float, re.findall(r"(\S+) MB", output))
    assert 3 * model_mb < download_mb < 3.1 * model_mb
    assert upload_mb < 0.05 * model_mb
