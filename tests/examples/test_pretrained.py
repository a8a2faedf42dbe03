"""The example with a pretrained model, which is downloaded from Hugging Face on the first run."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

RUN_SCRIPT = Path(__file__).parents[2] / "examples" / "run.py"


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_bundle_trains_a_pinned_private_version_with_a_changed_learning_rate(cluster):
    pytest.importorskip("transformers")
    environment = {**os.environ, "LOMARA_PROFILE": str(cluster.directory.operator_directory)}
    # An inherited timeout of over 24 days overflows the HTTP client's poll of a new connection.
    environment["HF_HUB_ETAG_TIMEOUT"] = "300"

    command = [sys.executable, RUN_SCRIPT, "pretrained_private"]
    output = subprocess.check_output(command, env=environment, text=True)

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
