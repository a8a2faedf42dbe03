"""ScriptRunner against NVFlare's own rules, without a cluster."""

import math
import os

import numpy as np
import pytest

pytest.importorskip("nvflare")
torch = pytest.importorskip("torch")

from nvflare.app_common.workflows.base_fedavg import _get_num_steps_weight  # noqa: E402
from nvflare.client import FLModel  # noqa: E402

from lomara.agent.training.execution import get_error_type  # noqa: E402
from lomara.nvflare import ScriptRunner  # noqa: E402
from lomara.nvflare.script_process import _convert_step_count  # noqa: E402
from lomara.trainer import Model, TaskContext  # noqa: E402

PREAMBLE = "import nvflare.client as flare\nflare.init()\n"
SEND = "flare.send(flare.FLModel(params=flare.receive().params))\n"


def create_runner(directory, source, script_args="", framework="numpy"):
    (directory / "client.py").write_text(PREAMBLE + source)
    return ScriptRunner(str(directory / "client.py"), script_args, framework)


def train_model(runner, directory, model=None, **config):
    context = TaskContext(
        task="task",
        base_version=0,
        config=config,
        dataset="data",
        data_path=None,
        data_options={},
        state_directory=directory,
        work_fraction=1.0,
        trunk_names=(),
        measure_affinity=False,
    )
    return runner.train(model or Model(weight=np.zeros(1, np.float32)), context)


def test_each_call_imports_the_scripts_modules_in_a_new_process(tmp_path):
    (tmp_path / "rate_options.py").write_text("import sys\nrate = float(sys.argv[1])")
    source = """
import os, rate_options
params = {"weight": flare.receive().params["weight"] + rate_options.rate}
flare.send(flare.FLModel(params=params, metrics={"process_id": os.getpid()}))
"""
    runner = create_runner(tmp_path, source, "{config[rate]}")

    first, second = (train_model(runner, tmp_path, rate=rate) for rate in (1, 2))

    assert (first.model["weight"], second.model["weight"]) == (1, 2)
    assert first.scalars["process_id"] != second.scalars["process_id"]


def test_only_installed_packages_get_cached_bytecode(tmp_path, monkeypatch):
    """Each lease would compile PyTorch again, and a cached helper could hide its replacement."""
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    monkeypatch.delenv("PYTHONPYCACHEPREFIX", raising=False)
    (packages := tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(packages)
    for path in (packages / "installed.py", tmp_path / "helper.py"):
        path.touch()

    train_model(create_runner(tmp_path, "import helper, installed\n" + SEND), tmp_path)

    assert [x.name.partition(".")[0] for x in tmp_path.rglob("*.pyc")] == ["installed"]


def test_script_may_set_process_wide_state_in_each_call(tmp_path):
    source = "import multiprocessing\nmultiprocessing.set_start_method('spawn')\n" + SEND
    runner = create_runner(tmp_path, source)

    assert [train_model(runner, tmp_path).sample_count for _ in range(2)] == [1, 1]


def test_exit_handlers_run_and_open_files_are_flushed(tmp_path):
    source = "import atexit\nfile = open('state', 'w')\natexit.register(file.write, 'saved')\n"

    train_model(create_runner(tmp_path, source + SEND), tmp_path)

    assert (tmp_path / "state").read_text() == "saved"


@pytest.mark.slow
def test_patched_transformers_trainer_may_not_restart_its_schedule(tmp_path):
    pytest.importorskip("accelerate")
    source = """
import nvflare.client.hf, torch, transformers
arguments = transformers.TrainingArguments("output", max_steps=1, use_cpu=True, report_to=[])
nvflare.client.hf.patch(transformers.Trainer(torch.nn.Linear(1, 1), arguments))
"""

    with pytest.raises(Exception, match="restore_state=True requires"):
        train_model(create_runner(tmp_path, source, framework="pytorch"), tmp_path)


def test_scalars_are_the_numbers_and_the_one_element_tensors(tmp_path):
    source = """
import numpy as np, torch
metrics = {
    "bfloat16": torch.tensor(0.5, dtype=torch.bfloat16, requires_grad=True),
    "array": np.ones(1), "flag": True, "vector": torch.ones(2), "ragged": [[1.0, 2.0], [3.0]],
    "text": "1", "table": {"a": 1}, "none": None,
}
params = {"weight": flare.receive().params["weight"].bfloat16() + 1}
meta = {"NUM_STEPS_CURRENT_ROUND": torch.tensor(10), "initial_metrics": metrics}
flare.send(flare.FLModel(params=params, meta=meta))
"""

    result = train_model(create_runner(tmp_path, source, framework="pytorch"), tmp_path)

    assert result.scalars == {"bfloat16": 0.5, "array": 1, "flag": 1}
    assert (result.model["weight"], result.sample_count) == (1, 10)


@pytest.mark.parametrize(
    "statement", ["result.meta['initial_metrics'] = 0.5", "result.metrics = 0.5"]
)
def test_metric_without_a_name_is_skipped(tmp_path, statement):
    source = f"""
result = flare.FLModel(params={{"weight": flare.receive().params["weight"] + 1}}, meta={{}})
{statement}
flare.send(result)
"""

    result = train_model(create_runner(tmp_path, source), tmp_path)

    assert (result.model["weight"], dict(result.scalars)) == (1, {})


@pytest.mark.parametrize(
    "value",
    [
        *(0, -3, None, True, False, "12", "text", [4], math.nan, math.inf, 10**400, 7, 7.0),
        *(torch.tensor(10), 0.4, 10.6, 1e-9),
    ],
    ids=lambda value: repr(value)[:12],
)
def test_sample_count_is_nvflares_weight(value):
    result = FLModel(params={}, meta={"NUM_STEPS_CURRENT_ROUND": value})

    assert _convert_step_count(value) == _get_num_steps_weight(result)


@pytest.mark.parametrize(
    ("source", "error_type"),
    [
        ("class DataError(Exception): pass\nraise DataError", "DataError"),
        ("raise SystemExit(2)", "SystemExit"),
        ("import os\nos.kill(os.getpid(), 9)", "trainer_exited"),
        ("flare.receive()", "RuntimeError"),
    ],
)
def test_failure_keeps_its_error_type(tmp_path, source, error_type):
    with pytest.raises(BaseException) as failure:
        train_model(create_runner(tmp_path, source), tmp_path)

    assert get_error_type(failure.value) == error_type


@pytest.mark.parametrize("error", ["ValueError", "SystemExit(2)"])
def test_sent_result_outlasts_a_later_error_which_is_logged(tmp_path, capfd, error):
    result = train_model(create_runner(tmp_path, f"{SEND}raise {error}"), tmp_path)

    assert result.model["weight"] == 0
    assert error.partition("(")[0] in capfd.readouterr().err


def test_script_may_run_itself_again_for_another_rank(tmp_path, monkeypatch):
    """The replica makes the calls of NVFlare's Lightning callback."""
    (packages := tmp_path / "packages").mkdir()
    (packages / "sitecustomize.py").write_text("is_installations = True")
    monkeypatch.setenv("PYTHONPATH", str(packages), prepend=os.pathsep)
    source = """
import sitecustomize, subprocess, sys
assert sitecustomize.is_installations
if sys.argv[1:] == ["replica"]:
    flare.init(rank="1")
    while flare.is_running():
        print(flare.get_job_id(), flare.receive().current_round, flare.receive().params)
        flare.api.clear()
    sys.exit()
output = subprocess.check_output([sys.executable, sys.argv[0], "replica"], text=True)
assert output == "task 0 None\\n", output
subprocess.check_call([sys.executable, "-c", "import sys; assert 'nvflare' not in sys.modules"])
flare.send(flare.FLModel(params={"weight": flare.receive().params["weight"] + 1}))
"""

    assert train_model(create_runner(tmp_path, source), tmp_path).model["weight"] == 1


def test_script_that_loads_by_position_is_refused(tmp_path):
    source = """
import torch
network, params = torch.nn.Linear(1, 1), flare.receive().params
network.weight.data = network.weight.data[0]
network.load_state_dict(dict(zip(network.state_dict(), params.values())))
"""
    model = Model(bias=np.zeros(1, np.float32), weight=np.ones(1, np.float32))

    with pytest.raises(Exception) as failure:
        train_model(create_runner(tmp_path, source, framework="pytorch"), tmp_path, model)

    assert get_error_type(failure.value) == "tensor_order"


def test_difference_does_not_supply_omitted_local_tensors(tmp_path):
    """The box refuses such a result, where the received values would hide the lost training."""
    source = 'flare.send(flare.FLModel(params={"weight": [1.0]}, params_type="DIFF"))'
    model = Model({name: np.zeros(1, np.float32) for name in ("weight", "bias", "head")})
    model.unshared_names = {"head"}

    result = train_model(create_runner(tmp_path, "flare.receive()\n" + source), tmp_path, model)

    assert {name: array[0] for name, array in result.model.items()} == {"weight": 1, "bias": 0}
