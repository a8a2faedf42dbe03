"""A site whose policy file changes while its agent runs."""

import asyncio
import contextlib

from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import open_checked_site

from lomara.agent.site import reloading
from lomara.runtime.files import write_directory_atomically

# Adds `step` once the file `proceed` exists beside its dataset.
TRAINER = """
import sys, time
from lomara.trainer import TrainResult
counts = {{}}

def train(model, context):
    sys.path.append(str(context.data_path.parent))
    counts[context.task] = counts.get(context.task, 0) + 1
    step = {step}
    context.data_path.with_name("started").touch()
    while not context.data_path.with_name("proceed").exists():
        time.sleep(0.01)
    return TrainResult({{"weight": model["weight"] + step}}, 1, {{"loss": 1}})
"""


def write_trainer(directory, step="1"):
    write_directory_atomically(directory, {"trainer.py": TRAINER.format(step=step).encode()})


@contextlib.asynccontextmanager
async def run_reloading_site(worker, path):
    async with open_checked_site(path) as site, worker.create_connector() as connector:
        box = site.create_box("box", "site", connector)
        async with worker.run_box(box):
            task = asyncio.create_task(reloading.follow_policy(path, site, box))
            try:
                yield site
            finally:
                task.cancel()


async def change_policy(site, directory, **keys):
    previous = site.policy
    write_policy(directory, **keys)
    await wait_until(lambda: site.policy is not previous)
