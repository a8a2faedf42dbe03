"""Tasks with `frozen_tensors`, on real agents, a gateway and a cluster."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from support import adapter_trainer
from support.gateways import Gateway
from support.hospitals import open_hospital
from support.waiting import wait_until

from lomara.client import TaskSpec
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow

MODEL = {
    "head.weight": np.zeros(5, np.float32),
    "base.weight": np.linspace(0, 2, 1_000_000, dtype=np.float32),
    "base.norm.running_var": np.ones(3, np.float16),
    "base.position_ids": np.arange(7),
    "adapter": np.zeros(3, np.float32),
}
FROZEN_BYTES = 4_000_000


@pytest.fixture
def hospital(cluster, tmp_path):
    with open_hospital(cluster, tmp_path) as value:
        yield value


def create_spec(name, **keys):
    defaults = {"min_updates": 1, "target_updates": 1, "max_versions": 3, "dataset": "data"}
    defaults |= {"frozen_tensors": ("base.*",), "max_staleness": 0}
    defaults |= {} if "bundle" in keys else {"trainer": "trainer"}
    return TaskSpec(name=name, tenant="lab", train_seconds=1, round_seconds=100, **defaults | keys)


def assert_version(client, task, number):
    pulled, info = client.pull_model(task, number), client.get_version(task, number)
    tensors = pulled.to_numpy()

    assert (pulled.digest, len(pulled.content)) == (info.digest, info.size)
    assert list(tensors) == list(MODEL)
    assert safetensors.numpy.load(bytes(pulled.content)).keys() == MODEL.keys()
    for name, initial in MODEL.items():
        expected = initial if name.startswith("base.") else initial + 2 * number
        np.testing.assert_array_equal(tensors[name], expected, strict=True)


def count_site_bytes(hospital):
    rows = hospital.operator.get_usage(group_by="site").rows
    (row,) = (row for row in rows if row.site == hospital.name)
    return row.download_bytes + row.upload_bytes


def test_tasks_of_a_tenant_share_one_download_and_one_blob(hospital):
    hospital.start_box("sharing", entry="adapter_trainer")
    client = hospital.researcher
    response = client.submit_task(create_spec("first", evaluation_box_count=1), MODEL)
    client.submit_task(create_spec("second", config={"mode": "omit"}), MODEL)
    repeated = client.submit_task(create_spec("first", evaluation_box_count=1), MODEL)

    for task in ("first", "second"):
        hospital.wait_for_task(task)
        for number in range(4):
            assert_version(client, task, number)
    assert response.digest == repeated.digest == client.get_version("first", 0).digest
    assert client.get_version("first").evaluation == {"loss": 8}
    assert FROZEN_BYTES < count_site_bytes(hospital) < 1.01 * FROZEN_BYTES
    state = create_backup(hospital.operator, hospital.directory / "backup")
    assert sum(blob.size > 10_000 for blob in state.blobs.values()) == 1


def test_researcher_learns_of_a_trainer_that_changes_a_frozen_tensor(hospital):
    hospital.start_box("changing", entry="adapter_trainer")
    client = hospital.researcher
    client.submit_task(create_spec("changed", config={"mode": "replace"}), MODEL)

    wait_until(lambda: client.get_task("changed").error_advice)

    assert "`frozen_tensors`" in client.get_task("changed").error_advice["frozen_tensor_changed"]
    with pytest.raises(LomaraError, match="frozen_tensors"):
        client.update_task("changed", {"frozen_tensors": []})
    with pytest.raises(LomaraError, match="pattern 'bass' matches no tensor"):
        client.submit_task(create_spec("misspelled", frozen_tensors=("bass",)), MODEL)
    other_base = MODEL | {"base.position_ids": np.arange(1, 8)}
    with pytest.raises(LomaraError, match="with other tensors"):
        client.submit_task(create_spec("changed", config={"mode": "replace"}), other_base)


def test_merged_tasks_train_behind_a_gateway(cluster, hospital):
    gateway = Gateway(cluster, hospital.operator, hospital.directory / "gateway", hospital.name)
    try:
        gateway.start()
        for box in ("merged-0", "merged-1"):
            hospital.start_box(box, entry="adapter_trainer", require_gateway=True)
        keys = {"merge_family": "adapters", "head_tensors": ("head.*",), "evaluation_box_count": 1}
        keys |= {"min_updates": 2, "target_updates": 2, "max_staleness": 1}
        hospital.researcher.submit_tasks([(create_spec(x, **keys), MODEL) for x in "ab"])

        for task in "ab":
            hospital.wait_for_task(task)
            assert_version(hospital.researcher, task, 3)
        assert hospital.researcher.get_version("a", 1).job == "a+b"
        assert gateway.list_sent_sums()
    finally:
        gateway.kill()


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_sandbox_reads_the_shared_file_and_cannot_write_it(hospital):
    check = """

def train(model, context, train_adapter=train):
    (path,) = {line.split()[-1] for line in open("/proc/self/maps") if "frozen.safet" in line}
    assert not os.access(path, os.W_OK) and not os.access(os.path.dirname(path), os.W_OK)
    assert len(os.listdir(os.path.dirname(os.path.dirname(path)))) == 1
    return train_adapter(model, context)
"""
    (directory := hospital.directory / "code").mkdir()
    source = Path(adapter_trainer.__file__).read_text()
    (directory / "trainer.py").write_text(f"import os\n{source}{check}")
    digest = hospital.researcher.bundles.push_bundle(directory).digest
    hospital.site.approve_bundle(digest)
    hospital.start_box("sandboxed", bundles={})
    (other := hospital.directory / "sandboxed/lomara-agent/cache/other").mkdir(parents=True)
    (other / "frozen.safetensors").write_text("of another tenant")

    hospital.researcher.submit_task(create_spec("sandboxed", bundle=digest), MODEL)

    hospital.wait_for_task("sandboxed")
    assert_version(hospital.researcher, "sandboxed", 3)


def test_backup_restores_the_frozen_tensors(hospital, tmp_path):
    hospital.start_box("saved", entry="adapter_trainer")
    hospital.researcher.submit_task(create_spec("saved", retain_versions=1), MODEL)
    hospital.wait_for_task("saved")
    create_backup(hospital.operator, tmp_path / "backup")
    restored = LocalCluster.create(tmp_path / "restored")

    restore_backup(tmp_path / "backup", restored.directory, accept_lost_revocations=True)

    with restored, restored.create_client() as client:
        assert_version(client, "saved", 3)
