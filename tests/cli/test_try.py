"""`lomara try` trains as a cluster does, and shows what a cluster would hide."""

import json
import shutil

import numpy as np
import pytest
import tomli_w
from safetensors.numpy import load_file, save_file
from support.commands import run_lomara

pytestmark = pytest.mark.slow

TRAINER = """
from lomara.trainer import EvaluationResult, TrainResult

def train(model, context):
    step, fault = float(context.data_path.read_text()), context.config.get("fault")
    if fault == "exception":
        raise KeyError("column age")
    if fault == "names":
        return TrainResult({f"module.{name}": x for name, x in model.items()}, 1)
    if fault == "home":
        open(context.config["path"]).close()
    if fault == "memory":
        train.ballast = b"x" * 200_000_000
        print("devices:", context.devices, __import__("os").environ["CUDA_VISIBLE_DEVICES"])
    if context.config.get("has_base_scalars"):
        scalars = {"loss": model["weight"].mean()}
        model["weight"] += 1
        return TrainResult(model, 1, scalars, has_base_scalars=True)
    model["weight"] += float("nan") if fault == "nan" else step
    return TrainResult(model, round(10 * step), {"loss": step, "dice": 1.0, "typo": 2.0})

def evaluate(model, context):
    loss = model["weight"].mean() + float(context.data_path.read_text())
    return EvaluationResult(5, {"loss": loss})
"""


@pytest.fixture
def run_trial(tmp_path):
    """The boxes step by 1 and by 3, with weights of 10 and 30."""
    (code := tmp_path / "code").mkdir()
    (code / "trainer.py").write_text(TRAINER)
    model = {"weight": np.zeros(5000, np.float32), "base": np.ones(7, np.float32)}
    save_file(model, tmp_path / "model.safetensors")
    for step in (1, 3, 100):
        (tmp_path / f"{step}.txt").write_text(str(step))

    def run(*arguments, **keys):
        spec = {"name": "task", "tenant": "lab", "dataset": "data", "train_seconds": 60}
        spec |= {"round_seconds": 60, "min_updates": 20, **keys}
        (code / "task.toml").write_text(tomli_w.dumps(spec))
        files = code / "task.toml", tmp_path / "model.safetensors"
        data = tmp_path / "1.txt", tmp_path / "3.txt"
        return run_lomara("try", *files, "--data", *data, *arguments)

    return run


@pytest.mark.parametrize("encoding", ["native", "int8", "quantized"])
def test_versions_follow_the_optimizer_and_the_weights(run_trial, tmp_path, encoding):
    output = tmp_path / "trained.safetensors"
    arguments = "--versions", 2, "--held-out", tmp_path / "100.txt", "-o", output, "--json"
    keys = {"optimizer": {"name": "fedavgm", "momentum": 0.5}, "frozen_tensors": ["base"]}

    result = run_trial(*arguments, evaluation_box_count=1, encoding=encoding, **keys)

    assert result.returncode == 0, result.stderr
    report, model = json.loads(result.stdout), load_file(output)
    losses = [version["evaluation"]["loss"] for version in report["versions"]]
    assert losses == pytest.approx(
        [100, 102.5, 106.25], abs=0.2 if encoding == "quantized" else 1e-4
    )
    assert report["versions"][1]["metrics"] == {"loss": 2.5}
    assert model["weight"].mean() == pytest.approx(losses[-1] - 100, abs=1e-4)
    assert model["base"].tolist() == [1] * 7
    assert list(report["update_bytes"].values()) == sorted(report["update_bytes"].values())[::-1]


def test_base_scalars_count_for_the_received_version(run_trial):
    keys = {"config": {"has_base_scalars": True}, "best_metric": "loss"}

    report = json.loads(run_trial("--versions", 2, "--json", **keys).stdout)

    means = [(x["number"], x["metrics"], x["base_metrics"]) for x in report["versions"]]
    assert means == [(1, {"loss": 1}, {"loss": 0}), (2, {}, {"loss": 1})]
    assert not any("best_metric" in warning for warning in report["warnings"])


def test_output_names_withheld_metrics_and_a_wrong_train_seconds(run_trial):
    result = run_trial(scalars=["dice", "absent"])

    assert "version 3  training: loss=2.5 dice=1" in result.stdout
    assert "native 20." in result.stdout
    for text in ("would withhold dice", "no finite absent", "'typo'", "train_seconds=60, but"):
        assert text in result.stderr


@pytest.mark.parametrize(
    ("fault", "expected_texts"),
    [
        ("exception", ['trainer.py", line 7', "KeyError: 'column age'", "only `KeyError`"]),
        ("names", ["module.weight", "only `tensor_names`"]),
        ("nan", ["'weight'", "NaN"]),
    ],
)
def test_failure_is_explained(run_trial, fault, expected_texts):
    result = run_trial(config={"fault": fault})

    assert result.returncode == 1
    assert [text for text in expected_texts if text not in result.stderr] == []


def test_failed_import_is_explained(run_trial):
    result = run_trial("--entry", "missing")

    assert result.returncode == 1
    assert "No module named 'missing'" in result.stderr
    assert "check --code and --entry" in result.stderr
    assert "trainer-logs" not in result.stderr


def test_policy_supplies_its_only_trainer_to_a_task_that_names_none(run_trial, tmp_path):
    (tmp_path / "code/trainer.py").rename(tmp_path / "installed.py")
    capacity = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 1, "downlink_mbps": 1}
    policy = {"tenants": "all", "capacity": capacity, "datasets": {"data": {}}}
    policy["trainers"] = {"network": {"entry": "installed"}}
    (tmp_path / "policy.toml").write_text(tomli_w.dumps(policy))

    result = run_trial("--policy", tmp_path / "policy.toml", "--versions", 1, memory_mb=9000)

    assert result.returncode == 0, result.stderr
    assert "no lease: memory_mb=9000, but it declares capacity.memory_mb=0" in result.stderr


def test_lease_gets_its_gpus_and_its_memory_is_measured(run_trial, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "4,6,7")

    result = run_trial("--versions", 1, "--json", config={"fault": "memory"}, gpus=2, memory_mb=150)

    report = json.loads(result.stdout)
    assert "devices: ('4', '6') 4,6\n" in result.stderr
    assert 200 < report["memory_mb"] < 400
    assert f"memory_mb=150, but the trainer used {report['memory_mb']} MB" in str(
        report["warnings"]
    )
    assert "gpus=4, but CUDA_VISIBLE_DEVICES lists 3" in run_trial(gpus=4).stderr


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_sandbox_hides_other_files(run_trial, tmp_path):
    config = {"fault": "home", "path": str(tmp_path / "100.txt")}

    assert run_trial("--sandbox", "--versions", 1).returncode == 0
    assert "FileNotFoundError: [Errno 2]" in run_trial("--sandbox", config=config).stderr


def test_private_task_is_clipped(run_trial, tmp_path):
    privacy = {"clip_norm": 1.0, "max_epsilon": 1e4, "noise_multiplier": 0.5}

    result = run_trial("--versions", 1, "-o", tmp_path / "out.safetensors", privacy=privacy)

    weight = load_file(tmp_path / "out.safetensors")["weight"]
    assert weight.std() == pytest.approx(0.25, rel=0.1)
    assert abs(weight.mean()) < 0.05
    assert "the noise is 10 times" in result.stderr
