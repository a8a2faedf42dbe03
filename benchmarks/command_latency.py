"""Time the commands of the CLI, the calls of the SDK and the dashboard's pages.

    python benchmarks/command_latency.py --task-count 1000 --model-mb 1

It starts three nodes and one real agent. Half of the tasks have finished, and the others have an
update in an open round. The commands address one finished task, whose model has the given size.
"""

import argparse
import asyncio
import os
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir, contextmanager
from pathlib import Path

import numpy as np
import tomli_w
from playwright.async_api import async_playwright
from real_box import SITE, run_box

from lomara.client import Client, TaskSpec
from lomara.client.models import encode_model
from lomara.coordinator.dashboard.proxy import serve_dashboard

TENANT_COUNT = 2
TRAINER = """
import numpy as np
from lomara.trainer import EvaluationResult, TrainResult

def train(model, context):
    for tensor in model.values():
        tensor += 0.01
    return TrainResult(model, 100, {"loss": 1.0})

def evaluate(model, context):
    return EvaluationResult(100, {"loss": 1.0}, arrays={"counts": np.ones(2)})
"""
# Each sequence leaves the cluster ready for its repetition. {n} is the repetition's index.
COMMANDS = """
--version
--help
status
sites
gateways
tenants
datasets --tenant tenant0
usage
audit
quota list
quota set tenant1 1TB
weight list
weight task task1 2
weight tenant tenant1 2
task list
task list --json
task status subject
task sites subject
task arrays subject
task watch subject
task compare '*' --metric loss
task recover task1
task submit new.toml model.safetensors
task pause new
task resume new
task update new round_seconds=100
task fork new --name fork
task cancel new
task delete new
task cancel fork
task delete fork
model list subject
model manifest subject
model pull subject -o pulled.safetensors
model pin subject --version 1
model unpin subject --version 1
model tensorboard subject
family list
family splits
family matrix family
bundle push code --tenant tenant0
bundle list
bundle show {digest}
bundle pull {digest} review{n}
bundle approve {digest} --profile admin
bundle revoke {digest} --profile admin
bundle delete {digest} --tenant tenant0
site status --profile admin
site boxes --profile admin
site tasks --profile admin
site pause --profile admin
site resume --profile admin
site hours --always --profile admin
site withdraw task1 --profile admin
site rejoin task1 --profile admin
token create other
token delete other
user create user{n} --role monitor
user invite guest{n} --role monitor
user renew --profile user{n}
revocation add user user{n}
revocation list
revocation remove user user{n}
certificate list
cluster members
cluster wait
backup backup
try subject.toml model.safetensors --code code --versions 1
""".strip().splitlines()
PAGES = (
    "tasks",
    "tasks/subject",
    "compare?tasks=" + ",".join(f"task{index}" for index in range(7)),
    "tenants",
    "sites",
    f"sites/{SITE}",
    "usage",
    "families",
    "nodes",
)
WAIT_FOR_PAINT = """async () => {
    const view = document.getElementById("view");
    while (!view.dataset.path) await new Promise(requestAnimationFrame);
    await new Promise(requestAnimationFrame);
}"""


class Timer:
    def __init__(self):
        self.samples = defaultdict(list)

    @contextmanager
    def measure(self, label):
        start_time = time.perf_counter()
        yield
        self.samples[label].append(time.perf_counter() - start_time)

    def call(self, method, *arguments):
        with self.measure(f"SDK {method.__name__}"):
            return method(*arguments)


def create_table(name, **keys):
    return {
        "name": name,
        "tenant": "tenant0",
        "dataset": "data",
        "trainer": "trainer",
        "train_seconds": 10,
        "round_seconds": 3600,
        "min_updates": 1,
        **keys,
    }


def create_finite_table(name, **keys):
    keys |= {"target_updates": 1, "max_versions": 1, "evaluation_box_count": 1}
    return create_table(name, arrays={"counts": [2]}, **keys)


def submit_tasks(client, task_count, timer):
    model = {"trunk": np.zeros(100, np.float32), "head": np.zeros(1, np.float32)}
    family = {"merge_family": "family", "head_tensors": ("head",)}
    client.submit_tasks((TaskSpec(**create_table(name, **family)), model) for name in "ab")

    def submit_task(index):
        create = create_table if index % 2 else create_finite_table
        spec = TaskSpec(**create(f"task{index}", tenant=f"tenant{index % TENANT_COUNT}"))
        with timer.measure("SDK submit_task, 400 bytes, 4 at once"):
            client.submit_task(spec, model)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(submit_task, range(task_count - 3)))
    with timer.measure("training and evaluating the subject"):
        client.submit_task("subject.toml", "model.safetensors")
        client.wait_for_task("subject", timeout_seconds=600)
    while any(not task.acknowledged_count or task.running_count for task in client.list_tasks()):
        time.sleep(1)


def time_commands(timer, digest, index):
    for command in COMMANDS:
        arguments = shlex.split(command.format(digest=digest, n=index))
        with timer.measure(f"lomara {command}"):
            result = subprocess.run(
                [sys.executable, "-m", "lomara", *arguments], capture_output=True
            )
        assert result.returncode == 0, (command, result.stderr)
    shutil.rmtree("backup")


def time_calls(timer, client, model):
    site, admin = client.get_site(SITE), client.admin
    timer.call(Client).close()
    for method in (
        *(client.get_status, client.list_sites, client.list_gateways, client.list_tenants),
        *(client.get_usage, client.list_tasks, client.list_families, client.list_recent_versions),
        *(admin.list_weights, admin.list_quotas, admin.get_audit_log, admin.list_revocations),
        *(client.bundles.list_bundles, site.get_rules, site.list_boxes),
    ):
        timer.call(method)
    with timer.measure("SDK Site.list_tasks"):
        site.list_tasks()
    for method in (
        *(client.get_task, client.get_version, client.list_versions, client.get_manifest),
        *(client.get_arrays, client.list_site_metrics, client.list_pending_leases),
        *(client.preview_recovery, client.wait_for_task),
    ):
        timer.call(method, "subject")
    timer.call(client.list_datasets, "tenant0")
    timer.call(client.compare_tasks, "*", "loss")
    timer.call(client.export_tensorboard, "subject", "runs")
    pulled = timer.call(client.pull_model, "subject")
    timer.call(pulled.to_numpy)
    timer.call(pulled.save, "pulled.safetensors")
    timer.call(client.submit_task, "new.toml", model)
    timer.call(admin.set_task_weight, "new", 2)
    timer.call(client.update_task, "new", {"round_seconds": 100})
    timer.call(client.pin_version, "new")
    timer.call(client.fork_task, "new", "fork")
    for name in ("new", "fork"):
        for method in (client.pause_task, client.resume_task, client.cancel_task):
            timer.call(method, name)
        timer.call(client.delete_task, name)


async def time_pages(timer, profile, repeat_count):
    async with (
        serve_dashboard(profile) as login_url,
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page = await browser.new_page(viewport={"width": 1440, "height": 900})
        await page.goto(login_url)
        page_url = page.url
        for fragment in PAGES * repeat_count:
            await page.goto("about:blank")
            with timer.measure(f"page {fragment.partition('?')[0]}"):
                await page.goto(f"{page_url}#{fragment}")
                await page.evaluate(WAIT_FOR_PAINT)
            assert await page.get_by_text("This page cannot be shown").count() == 0, fragment


def measure_latencies(task_count, model_mb, repeat_count):
    generator, timer = np.random.default_rng(0), Timer()
    model = {f"layer{x}": generator.random(model_mb * 2500, np.float32) for x in range(100)}
    Path("model.safetensors").write_bytes(encode_model(model))
    Path("subject.toml").write_text(tomli_w.dumps(create_finite_table("subject")))
    Path("new.toml").write_text(tomli_w.dumps(create_table("new", dataset="absent")))
    (code_directory := Path("code").absolute()).mkdir()
    (code_directory / "trainer.py").write_text(TRAINER)
    trainers = {"trainer": {"entry": "trainer", "directory": str(code_directory)}}
    with run_box(2, 3, trainers=trainers, arrays={"shapes": {"counts": [2]}}) as (client, _, _):
        os.environ["LOMARA_DIRECTORY"] = str(client.profile.credentials.directory.parent)
        client.admin.create_user("admin", "site_admin", "admin", SITE)
        submit_tasks(client, task_count, timer)
        digest = client.bundles.push_bundle(code_directory, "tenant0").digest
        for index in range(repeat_count):
            time_commands(timer, digest, index)
            time_calls(timer, client, model)
        asyncio.run(time_pages(timer, client.profile, repeat_count))
    return timer.samples


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--task-count", type=int, default=10)
    parser.add_argument("--model-mb", type=int, default=1)
    parser.add_argument("--repeat-count", type=int, default=3)
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        samples = measure_latencies(**vars(parser.parse_args()))
    print(f"{'':68}{'median ms':>10}{'max ms':>10}")
    for label, seconds in samples.items():
        print(f"{label:68}{statistics.median(seconds) * 1e3:10.0f}{max(seconds) * 1e3:10.0f}")


if __name__ == "__main__":
    main()
