"""Time every API route on a follower, and every dashboard view in Chromium.

    export OPENBLAS_NUM_THREADS=1
    python benchmarks/api_latency.py --profile .lomara/operator
    python benchmarks/api_latency.py --box-count 120000 --task-count 140

The first form measures a running cluster that has published a version. It adds tasks, tokens and
certificates, so use a disposable cluster. The second runs three coordinators in this process, on a
mock log, with every bounded list of the state at its limit.
"""

import argparse
import asyncio
import gc
import secrets
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import msgspec
from playwright.async_api import async_playwright

from lomara.coordinator.dashboard import recent_shares
from lomara.coordinator.dashboard.proxy import serve_dashboard
from lomara.coordinator.replication import driver, snapshots
from lomara.core.blobs import add_blob
from lomara.core.cluster.requests import MAX_AUDIT_ENTRY_COUNT
from lomara.core.state import AuditEntry, Mean
from lomara.core.tasks.retention import MAX_VERSION_RECORD_COUNT
from lomara.leadership.controller import Controller
from lomara.protocol import routes
from lomara.protocol.enrolment import decode_site_token
from lomara.protocol.values import Blob
from lomara.runtime.process import tune_process
from lomara.security.certificates import create_private_key, create_signing_request
from lomara.security.profile import load_profile
from lomara.testing.api_cluster import (
    OPERATOR,
    create_model,
    create_spec,
    iterate_chunks,
    start_api_cluster,
    wait_until,
)

REPEAT_COUNT = 5
BOXES_PER_SITE = 300
BLOBS_PER_TASK = 100


def fill_bounded_lists(state, sites):
    state.audit_log = [AuditEntry("time", "actor", "action", "target")] * MAX_AUDIT_ENTRY_COUNT
    scalars = {"loss": Mean(1.0, 3.0), "accuracy": Mean(2.0, 3.0)}
    for name, task in state.tasks.items():
        latest = msgspec.structs.replace(task.versions[-1], metrics=scalars, evaluation=scalars)
        task.versions = [
            msgspec.structs.replace(latest, number=number)
            for number in range(MAX_VERSION_RECORD_COUNT)
        ]
        task.site_update_counts = dict.fromkeys(sites, 1000)
        for index in range(BLOBS_PER_TASK):
            add_blob(state, Blob(f"0-{name}-{index}", "", 1, ["store0", "store1"]))


@asynccontextmanager
async def start_synthetic_cluster(box_count, task_count):
    # The replicas share one event loop, so each one's long steps would depose the leader.
    snapshots.SNAPSHOT_INTERVAL_SECONDS = 1e9
    with tempfile.TemporaryDirectory() as directory:
        async with start_api_cluster(Path(directory)) as cluster:
            driver.TakeoverTimeout.get_seconds = lambda *_: 1e9
            for index in range(task_count):
                spec = create_spec(f"task{index}", tenant=f"tenant{index // 4}", round_seconds=3600)
                await cluster.submit(spec)
            sites = [f"site{index}" for index in range(box_count // BOXES_PER_SITE)]
            for site in sites:
                cluster.join_boxes({f"{site}-{index}": site for index in range(BOXES_PER_SITE)})
                await asyncio.sleep(0)
            controller = cluster.drivers[cluster.leader].controller
            await cluster.wait_for_replicas()
            await wait_until(lambda: not controller.has_more_decisions, 600)
            await cluster.publish_version("task0")
            await cluster.wait_for_replicas()
            for replica in cluster.drivers.values():
                fill_bounded_lists(replica.controller.state, sites)
            fill_share_histories(controller)
            yield cluster.create_profile(OPERATOR)


def fill_share_histories(controller):
    sample = recent_shares.create_sample(controller)
    for recorder in [
        item for item in gc.get_objects() if type(item) is recent_shares.ShareRecorder
    ]:
        for _ in range(recent_shares.MAX_SAMPLE_COUNT):
            recorder.record_sample(sample)


class RouteTimer:
    def __init__(self, session, address):
        self.session = session
        self.address = address
        self.samples = defaultdict(list)

    async def call(self, route, body=None, label="", data=None, **parameters):
        url = f"https://{self.address}{route.format_path(**parameters)}"
        options = {"params" if route.method == "GET" else "json": body}
        if data:
            options = {"data": iterate_chunks(data), "headers": {"Content-Length": str(len(data))}}
        start_time = time.perf_counter()
        async with self.session.request(route.method, url, **options) as response:
            content = await response.read()
        self.samples[f"{route.name} {label}"].append(time.perf_counter() - start_time)
        assert response.ok, (route.name, content)
        is_json = response.content_type == "application/json"
        return msgspec.json.decode(content) if is_json else content


async def time_reads(timer, task):
    site = (await timer.call(routes.LIST_SITES))["sites"][0]["name"]
    omitted = (routes.DOWNLOAD_BLOB, routes.PULL_BUNDLE, routes.GET_GATEWAY_SETTINGS)
    for route in routes.ROUTES:
        if route.method == "GET" and route not in omitted:
            await timer.call(route, task=task, version="latest", site=site)
    await timer.call(routes.LIST_RECENT_VERSIONS, {"since_time": 0, "limit": 30}, "(30 a task)")


async def time_actions(timer, node):
    name = f"scratch-{secrets.token_hex(4)}"
    spec = create_spec(name, dataset="absent", merge_family=name, head_tensors=("head",))
    await timer.call(routes.SUBMIT_TASK, data=msgspec.json.encode(spec) + b"\n" + create_model())
    signing = {"certificate_request": create_signing_request(create_private_key())}
    token = (await timer.call(routes.CREATE_SITE_TOKEN, {"site": name}))["token"]
    for route, body in [
        (routes.SET_TASK_WEIGHT, {"weight": 2}),
        (routes.SET_TENANT_WEIGHT, {"weight": 2, "force": True}),
        (routes.SPLIT_FAMILY, {"groups": [[name]]}),
        (routes.PAUSE_TASK, None),
        (routes.RESUME_TASK, None),
        (routes.CANCEL_TASK, None),
        (routes.DELETE_TASK, None),
        (routes.ENROL_BOX, {"secret": decode_site_token(token).secret, "box": name, **signing}),
        (routes.DELETE_SITE_TOKENS, None),
        (routes.RENEW_CERTIFICATE, signing),
        (routes.CREATE_USER, {"name": name, "role": "monitor", **signing}),
        (routes.SET_REVOCATION, {"kind": "user", "name": name}),
        (routes.DRAIN_NODE, {"draining": False}),
    ]:
        await timer.call(route, body, task=name, tenant=name, family=name, site=name, node=node)


async def time_backup(timer):
    snapshot = await timer.call(routes.CREATE_SNAPSHOT)
    blob = next(iter(Controller.load(snapshot).state.blobs.values()))
    await timer.call(routes.DOWNLOAD_BLOB, {"digest": blob.digest, "size": blob.size}, blob=blob.id)


async def time_views(profile, task, samples):
    """Time each view from a page load until it has been painted."""
    async with (
        serve_dashboard(profile) as login_url,
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page = await browser.new_page(viewport={"width": 1440, "height": 900})
        await page.goto(login_url)
        page_url = page.url
        for fragment in ["tasks", f"tasks/{task}", "sites", "families", "nodes"] * REPEAT_COUNT:
            await page.goto("about:blank")
            start_time = time.perf_counter()
            await page.goto(f"{page_url}#{fragment}")
            await page.evaluate("""async () => {
                const view = document.getElementById("view");
                while (!view.dataset.path) await new Promise(requestAnimationFrame);
                await new Promise(requestAnimationFrame);
            }""")
            samples[f"view #{fragment}"].append(time.perf_counter() - start_time)
            assert await page.get_by_text("This page cannot be shown").count() == 0


async def measure_cluster(profile):
    connector = aiohttp.TCPConnector(ssl=profile.credentials.create_client_context())
    async with aiohttp.ClientSession(connector=connector) as session:
        timer = RouteTimer(session, profile.coordinators[0])
        status = await timer.call(routes.GET_STATUS)
        if status["leader"] == status["node"]:
            timer.address = profile.coordinators[-1]
        tasks = (await timer.call(routes.LIST_TASKS))["tasks"]
        task = max(tasks, key=lambda item: item["acknowledged_count"])["name"]
        for _ in range(REPEAT_COUNT):
            await time_reads(timer, task)
            await time_actions(timer, status["node"])
            await asyncio.sleep(1)  # Outlasts the cache of the site totals.
        await time_views(profile, task, timer.samples)
        await time_backup(timer)
        epoch = (await timer.call(routes.GET_STATUS))["epoch"]
    print({key: status[key] for key in ("online_box_count", "task_count", "lease_count")})
    print(f"leader changes: {epoch - status['epoch']}")
    print(f"{'':40}{'median ms':>10}{'max ms':>10}")
    for name, seconds in timer.samples.items():
        print(f"{name:40}{statistics.median(seconds) * 1e3:10.1f}{max(seconds) * 1e3:10.1f}")


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", type=Path)
    parser.add_argument("--box-count", type=int, default=12_000)
    parser.add_argument("--task-count", type=int, default=14)
    arguments = parser.parse_args()
    tune_process()
    if arguments.profile:
        await measure_cluster(load_profile(arguments.profile))
    else:
        async with start_synthetic_cluster(arguments.box_count, arguments.task_count) as profile:
            await measure_cluster(profile)


if __name__ == "__main__":
    asyncio.run(main())
