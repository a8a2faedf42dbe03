"""A reused trainer process must have neither another dataset's cache nor replaced code."""

import os

import numpy as np
import pytest
from support.policies import write_policy
from support.sites import get_delta, open_checked_site, run_lease, run_site

from lomara.agent.site.policy import load_policy
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically

TRAINERS = {"trainer": {"entry": "trainer", "directory": "code"}}
TRAINER = """
import importlib.util, multiprocessing, workers
from lomara.trainer import TrainResult
{setup}

def train(model, context):
    return TrainResult({{"weight": model["weight"] + {step}}}, 1)
"""
WORKERS = b"def load_step():\n    import library\n    return library.STEP"
LOAD_BY_PATH = """
spec = importlib.util.spec_from_file_location("library", "library.py")
spec.loader.exec_module(library := importlib.util.module_from_spec(spec))
"""
POOL_STEP = "pool.apply(workers.load_step)"
FORKSERVER_POOL = "pool = multiprocessing.get_context('forkserver').Pool(1)"
LOKY_POOL = """
from joblib.externals.loky import get_reusable_executor
(executor := get_reusable_executor(1, timeout=600)).submit(int).result()
"""
ISOLATED_SUBPROCESS = """
import sys
from subprocess import PIPE, Popen
source = "import sys, workers\\nfor line in sys.stdin: print(workers.load_step(), flush=True)"
server = Popen([sys.executable, "-E", "-S", "-c", source], stdin=PIPE, stdout=PIPE, bufsize=0)

def request_step():
    server.stdin.write(b"\\n")
    return int(server.stdout.readline())
"""
PRELOAD = """
import os
os.environ["PYTHONPATH"] = os.pathsep.join([os.getcwd(), os.environ.get("PYTHONPATH", "")])
multiprocessing.set_forkserver_preload(["library"])
"""
# count_leases also returns 1 after a restart of the trainer.
SPAWN_IN_LEASE = """
import itertools, os
counter = itertools.count(1)
{setup}

def count_leases():
    process = multiprocessing.get_context("spawn").Process(target=workers.load_step)
    process.start()
    process.join()
    assert process.exitcode == 0
    return next(counter)
"""


@pytest.fixture(autouse=True)
def set_model(worker):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(1, np.float32)}))


def write_trainer(directory, setup, step):
    source = TRAINER.format(setup=setup, step=step).encode()
    files = {"trainer.py": source, "workers.py": WORKERS, "library.py": b"STEP = 1"}
    write_directory_atomically(directory / "code", files)


def list_steps(worker):
    return [get_delta(worker, lease)["weight"][0] for lease in worker.uploads]


@pytest.mark.slow
async def test_cached_data_serves_only_its_dataset_and_path(worker, tmp_path):
    def write_datasets(path):
        datasets = {"data": {"path": path}, "other": {"path": "2"}}
        return write_policy(tmp_path, trainers=TRAINERS, datasets=datasets)

    write_trainer(tmp_path, "cache = {}", "cache.setdefault(0, int(context.data_path.read_text()))")
    for name in "123":
        (tmp_path / name).write_text(name)
    async with (
        open_checked_site(write_datasets("1")) as site,
        worker.create_connector() as connector,
        worker.run_box(site.create_box("box", "site", connector)),
    ):
        await run_lease(worker, "box:1")
        await run_lease(worker, "box:2", dataset="other")
        site.apply_policy(load_policy(write_datasets("3")))
        await run_lease(worker, "box:3")

    assert list_steps(worker) == [1, 2, 3]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("setup", "step"),
    [
        pytest.param(LOAD_BY_PATH, "library.STEP", id="path"),
        pytest.param("pool = multiprocessing.get_context('fork').Pool(1)", POOL_STEP, id="fork"),
        pytest.param("pool = multiprocessing.get_context('spawn').Pool(1)", POOL_STEP, id="spawn"),
        pytest.param(FORKSERVER_POOL, POOL_STEP, id="forkserver"),
        pytest.param(PRELOAD + FORKSERVER_POOL, POOL_STEP, id="preload"),
        pytest.param(LOKY_POOL, "executor.submit(workers.load_step).result()", id="joblib"),
        pytest.param(ISOLATED_SUBPROCESS, "request_step()", id="subprocess"),
    ],
)
async def test_replaced_module_outside_sys_modules_is_reloaded(worker, tmp_path, setup, step):
    write_trainer(tmp_path, setup, step)
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        await run_lease(worker, "box:1")
        (tmp_path / "code/library.py").write_text("STEP = 20")
        await run_lease(worker, "box:2")

    assert list_steps(worker) == [1, 20]


@pytest.mark.parametrize("setup", ["", "os.environ['PYTHONPATH'] = os.path.abspath('../broken')"])
async def test_spawning_trainer_is_reused_also_if_its_worker_lacks_lomara(worker, tmp_path, setup):
    write_directory_atomically(tmp_path / "broken", {"lomara.py": b"raise ImportError"})
    write_trainer(tmp_path, SPAWN_IN_LEASE.format(setup=setup), "count_leases()")
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        for index in range(3):
            await run_lease(worker, f"box:{index + 1}")

    assert list_steps(worker) == [1, 2, 3]


async def test_trainer_with_a_lasting_subprocess_is_reused_after_a_data_file_changes(
    worker, tmp_path
):
    write_trainer(tmp_path, ISOLATED_SUBPROCESS + "counter = iter([1, 2])", "next(counter)")
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        for index in (1, 2):
            (tmp_path / "code/results.csv").write_text(str(index))
            await run_lease(worker, f"box:{index}")

    assert list_steps(worker) == [1, 2]


@pytest.mark.slow
async def test_spawned_worker_caches_no_bytecode_of_the_trainer(worker, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    monkeypatch.setenv("PYTHONPYCACHEPREFIX", str(tmp_path / "bytecode"))
    write_trainer(tmp_path, "pool = multiprocessing.get_context('spawn').Pool(1)", POOL_STEP)
    path = tmp_path / "code/library.py"
    async with run_site(worker, write_policy(tmp_path, trainers=TRAINERS)):
        for step in (1, 2):
            path.write_text(f"import psutil\nSTEP = {step}")
            os.utime(path, (1e9, 1e9))
            await run_lease(worker, f"box:{step}")

    assert list_steps(worker) == [1, 2]
    assert list(tmp_path.glob("bytecode/**/psutil/*.pyc"))  # Installed packages are still cached.
