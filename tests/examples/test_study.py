"""The example of a whole study, on real agents."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

RUN_SCRIPT = Path(__file__).parents[2] / "examples" / "run.py"


def test_pooled_auroc_of_the_held_out_site_equals_that_of_scikit_learn(cluster):
    pytest.importorskip("torch")
    environment = {**os.environ, "LOMARA_PROFILE": str(cluster.directory.operator_directory)}

    output = subprocess.check_output(
        [sys.executable, RUN_SCRIPT, "study"], env=environment, text=True
    )

    pooled, expected = map(float, re.findall(r"test AUROC: (\S+)", output))
    assert pooled == pytest.approx(expected, abs=1e-3)
    assert pooled > 0.75
    assert "all: 400 patients" in output
    with cluster.create_client() as client:
        task = client.get_task("study-lora-0.2")
        assert client.get_task("study-mercy").panel_site_counts == {"mercy": 2}
    assert task.stop_version < task.spec.max_versions
    assert task.site_update_counts.keys() == task.panel_site_counts.keys() == {"north", "south"}
    assert task.info.update_bytes < task.latest.size / 100
