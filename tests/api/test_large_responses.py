"""The work and the bytes that reads and transfers add to one iteration of the event loop."""

import asyncio
from collections import Counter

import numpy as np
import pytest
from aiohttp import web
from prometheus_client.parser import text_string_to_metric_families

from lomara.coordinator.api import metrics, pacing, transfers
from lomara.coordinator.api.operations import statistics, tasks, versions
from lomara.coordinator.dashboard import fleet, recent_shares
from lomara.core.commands import ChangeTask, SetSiteRules, SubmitTask
from lomara.core.evaluations.state import ArraySum
from lomara.core.state import SiteMeans, SiteRules
from lomara.core.tasks import storage_quotas
from lomara.core.tasks.records import record_lease
from lomara.protocol import routes
from lomara.protocol.tasks import ModelInfo
from lomara.testing.api_cluster import create_model, create_spec, wait_until

TASK_COUNT = 120
MAX_ITEMS_PER_ITERATION = 25
CHUNK_BYTES = 2**20


class IterationMeter:
    """Sums the cost of a function's calls for each iteration of the event loop."""

    def __init__(self, monkeypatch):
        self.costs = Counter()
        self._monkeypatch = monkeypatch
        self._iteration = 0

    def watch_function(self, owner, name, get_cost=lambda *_: 1):
        function, loop = getattr(owner, name), asyncio.get_running_loop()

        def call_function(*arguments, **options):
            if self._iteration not in self.costs:
                loop.call_soon(self._end_iteration)
            self.costs[self._iteration] += get_cost(*arguments)
            return function(*arguments, **options)

        self._monkeypatch.setattr(owner, name, call_function)

    def _end_iteration(self):
        self._iteration += 1


@pytest.fixture
def meter(monkeypatch):
    monkeypatch.setattr(pacing, "STEP_SECONDS", 0.0)  # As if every item were expensive.
    return IterationMeter(monkeypatch)


async def submit_tasks(cluster, count=TASK_COUNT, **keys):
    driver, info = cluster.drivers[cluster.leader], ModelInfo(1000, 250, 1.0)
    specs = [create_spec(f"task-{index}", **keys) for index in range(count)]
    await driver.execute(*(SubmitTask(x, info, cluster.store_blob(b"model")) for x in specs))
    await cluster.wait_for_replicas()
    return [spec.name for spec in specs]


@pytest.mark.parametrize(
    ("path", "module", "function", "key"),
    [
        ("/v1/tasks", tasks, "_summarize_task", "tasks"),
        ("/v1/results", statistics, "_describe_result", "tasks"),
        ("/v1/versions", versions, "describe_version", "versions"),
        ("/v1/versions?since_time=0", versions, "describe_version", "versions"),
        ("/v1/shares", recent_shares.api, "ShareSeries", "series"),
    ],
)
async def test_listing_is_computed_in_steps(api_cluster, meter, path, module, function, key):
    names = await submit_tasks(api_cluster)
    meter.watch_function(module, function)

    reply = await api_cluster.send("GET", path, node=api_cluster.leader)

    assert [item.get("name") or item["task"] for item in reply.json[key]] == names
    assert max(meter.costs.values()) <= MAX_ITEMS_PER_ITERATION


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_metrics_are_computed_in_steps(api_cluster, meter, role):
    names = await submit_tasks(api_cluster)
    meter.watch_function(metrics, "get_total_load")

    text = (await api_cluster.send("GET", "/metrics", node=getattr(api_cluster, role))).body

    families = list(text_string_to_metric_families(text.decode()))
    assert len({family.name for family in families}) == len(families)
    [family] = [x for x in families if x.name == "lomara_task_version"]
    assert [sample.labels["task"] for sample in family.samples] == names
    assert max(meter.costs.values()) <= MAX_ITEMS_PER_ITERATION


async def test_arrays_are_computed_in_steps_from_one_state(api_cluster, meter, monkeypatch):
    [name] = await submit_tasks(api_cluster, 1, arrays={"scores": (4096,)}, evaluation_box_count=1)
    version = api_cluster.state.tasks[name].versions[0]
    for site in map("site-{}".format, range(100)):
        version.site_evaluations[site] = SiteMeans({}, 1)
        version.site_arrays[site] = {"scores": ArraySum(bytes([1]) * 4096, "|u1", 1, 1)}
    meter.watch_function(statistics, "_describe_sums", lambda *_: version.site_arrays.clear() or 1)

    path = f"/v1/tasks/{name}/versions/0/arrays"
    answer = (await api_cluster.send("GET", path, node=api_cluster.leader)).json

    values = [site["arrays"]["scores"]["values"] for site in answer["sites"].values()]
    assert np.sum(values, axis=0).tolist() == answer["total"]["arrays"]["scores"]["values"]
    assert len(values) == 100
    assert max(meter.costs.values()) <= 2


async def test_listing_omits_a_task_that_is_deleted_before_its_step(api_cluster, meter):
    names = await submit_tasks(api_cluster)
    driver = api_cluster.drivers[api_cluster.leader]
    await driver.execute(ChangeTask(names[-1], "cancel"))

    def delete_last_task(call, task, load):
        if task.spec.name == names[1]:
            driver.controller.apply(ChangeTask(names[-1], "delete"))
        return 1

    meter.watch_function(tasks, "_summarize_task", delete_last_task)
    reply = await api_cluster.call(routes.LIST_TASKS)

    assert [task["name"] for task in reply.json["tasks"]] == names[:-1]


async def test_listing_that_outlasts_its_leader_is_not_answered_in_part(api_cluster, meter):
    names = await submit_tasks(api_cluster)
    leader = api_cluster.leader
    driver = api_cluster.drivers[leader]
    meter.watch_function(tasks, "_summarize_task", lambda *_: driver.resign("test") or 1)

    reply = await api_cluster.call(routes.LIST_TASKS, node=leader)
    while reply.code == "no_quorum":
        await wait_until(lambda: driver.leader)
        reply = await api_cluster.call(routes.LIST_TASKS, node=leader)

    assert [task["name"] for task in reply.json["tasks"]] == names


async def test_transfers_move_one_chunk_in_an_iteration(api_cluster, meter):
    model, leader = create_model(2_000_000), api_cluster.leader
    meter.watch_function(web.StreamResponse, "write", lambda _, data: len(data))
    assert (await api_cluster.submit(model=model, node=leader)).code == "ok"

    path = "/v1/tasks/xray/versions/0/model"
    replies = await asyncio.gather(*(api_cluster.send("GET", path, node=leader) for _ in range(8)))

    assert [reply.body == model for reply in replies] == [True] * 8
    assert max(meter.costs.values()) == CHUNK_BYTES


async def test_large_answer_is_refused_while_its_callers_earlier_ones_are_unsent(
    api_cluster, monkeypatch
):
    monkeypatch.setattr(transfers, "CHUNK_BYTES", 1000)
    monkeypatch.setattr(transfers, "MAX_UNSENT_ANSWER_BYTES", 0)
    is_sending, may_send, write = asyncio.Event(), asyncio.Event(), web.StreamResponse.write

    async def write_later(response, data):
        is_sending.set()
        await may_send.wait()
        await write(response, data)

    monkeypatch.setattr(web.StreamResponse, "write", write_later)
    first = asyncio.create_task(api_cluster.call(routes.GET_OPENAPI))
    await is_sending.wait()
    refusal = await api_cluster.call(routes.GET_OPENAPI)
    may_send.set()

    assert (refusal.code, refusal.headers["Retry-After"]) == ("overloaded", "1")
    assert (await first).body == (await api_cluster.call(routes.GET_OPENAPI)).body


@pytest.mark.parametrize("route", [routes.LIST_QUOTAS, routes.GET_METRICS], ids=lambda x: x.name)
async def test_reserved_bytes_are_summed_in_steps(api_cluster, meter, route):
    await submit_tasks(api_cluster)
    meter.watch_function(storage_quotas, "compute_task_bytes")

    assert (await api_cluster.call(route)).status == 200

    assert meter.costs.total() == TASK_COUNT
    assert max(meter.costs.values()) <= MAX_ITEMS_PER_ITERATION


async def test_updates_of_sites_are_summed_in_steps(api_cluster, meter):
    await submit_tasks(api_cluster)
    for task in api_cluster.state.tasks.values():
        record_lease(api_cluster.state, task, "site")
    meter.watch_function(fleet, "can_access_tenant")

    assert (await api_cluster.call(routes.LIST_SITES, node=api_cluster.leader)).status == 200

    assert meter.costs.total() >= TASK_COUNT
    assert max(meter.costs.values()) <= MAX_ITEMS_PER_ITERATION


async def test_failing_boxes_are_found_in_steps(api_cluster, meter):
    class Retries(dict):
        pass

    await submit_tasks(api_cluster)
    await api_cluster.drivers[api_cluster.leader].execute(SetSiteRules("site", SiteRules()))
    for task in api_cluster.state.tasks.values():
        task.evaluation_retries = Retries()
    meter.watch_function(Retries, "keys")
    meter.watch_function(Retries, "items")

    assert (await api_cluster.call(routes.LIST_SITE_BOXES, site="site")).status == 200

    assert meter.costs.total() >= TASK_COUNT
    assert max(meter.costs.values()) <= MAX_ITEMS_PER_ITERATION
