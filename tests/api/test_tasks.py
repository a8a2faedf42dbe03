"""Submission, status, versions and model transfers."""

import random

import aiohttp
import msgspec
import numpy as np
import pytest

from lomara.coordinator.api import transfers
from lomara.leadership.controller import Controller
from lomara.protocol import api, routes
from lomara.protocol.tensors import MAX_MODEL_BYTES, compute_digest, serialize_tensors
from lomara.testing.api_cluster import (
    AGGREGATORS,
    create_model,
    create_spec,
    iterate_chunks,
    wait_until,
)

LARGE_MODEL = create_model(element_count=transfers.CHUNK_BYTES)  # Just over four chunks.


def list_holders(cluster):
    return [worker for worker in cluster.workers.values() if worker.blobs]


async def pull_model(cluster, version="latest"):
    return await cluster.call(routes.PULL_MODEL, task="xray", version=version)


@pytest.mark.slow
async def test_submission_stores_two_copies_and_warns_of_an_empty_fleet(api_cluster):
    reply = await api_cluster.submit(model=LARGE_MODEL)
    assert reply.json["digest"] == compute_digest(LARGE_MODEL)
    assert reply.json["warnings"]
    copies = [data for worker in list_holders(api_cluster) for data in worker.blobs.values()]
    assert copies == [LARGE_MODEL] * 2
    pulled = await pull_model(api_cluster)
    assert pulled.body == LARGE_MODEL
    assert pulled.headers[api.DIGEST_HEADER] == reply.json["digest"]
    assert pulled.headers[api.VERSION_HEADER] == "0"


async def test_submission_warns_of_a_task_key_in_the_config(api_cluster):
    reply = await api_cluster.submit(create_spec(config={"encoding": "int8", "optimizer": "adam"}))
    (warning,) = [text for text in reply.json["warnings"] if "[config]" in text]
    assert warning.startswith("config.encoding")


async def test_submission_is_repeatable_but_cannot_replace_a_task(api_cluster):
    assert [(await api_cluster.submit()).code for _ in range(2)] == ["ok", "ok"]
    assert (await api_cluster.submit(model=create_model(seed=1))).code == "conflict"
    assert (await pull_model(api_cluster)).body == create_model()


async def test_submission_without_enough_copies_creates_no_task(api_cluster):
    for name in AGGREGATORS[:2]:
        api_cluster.workers[name].blobs = None  # Storing fails.
    assert (await api_cluster.submit()).code == "unavailable"
    assert api_cluster.state.tasks == {}


async def test_bad_submissions_are_refused_with_the_cause(api_cluster):
    spec = msgspec.json.encode(create_spec())
    non_finite = bytes(serialize_tensors({"bias": np.array([np.nan], np.float32)}))
    for body, expected_code, expected_text in [
        (b"", "invalid", "task spec"),
        (b"\xff\n", "invalid", "task spec"),
        (spec.replace(b"xray", b"x/../ray") + b"\n", "invalid", "key `name`"),
        (spec + b"\n", "invalid", "no model"),
        (spec + b"\n" + create_model()[:-1], "invalid", "safetensors"),
        (spec + b"\n" + non_finite, "invalid", "'bias'"),
        (b" " * (api.MAX_JSON_BYTES + 1), "too_large", "first line"),
    ]:
        reply = await api_cluster.send("POST", routes.SUBMIT_TASK.path, data=body)
        assert (reply.code, expected_text in reply.json["message"]) == (expected_code, True), body
    assert (api_cluster.state.tasks, list_holders(api_cluster)) == ({}, [])


async def test_oversized_model_is_refused_before_it_is_sent(api_cluster):
    headers = {"Content-Length": str(2 * MAX_MODEL_BYTES)}
    reply = await api_cluster.send("POST", "/v1/tasks", data=iterate_chunks(b"{"), headers=headers)
    assert (reply.status, reply.code) == (413, "too_large")


async def test_pull_continues_from_another_copy(api_cluster):
    await api_cluster.submit(model=LARGE_MODEL)
    for failing in list_holders(api_cluster):
        failing.max_sent_bytes = len(LARGE_MODEL) * 3 // 4
        assert (await pull_model(api_cluster)).body == LARGE_MODEL
        failing.max_sent_bytes = None
    for worker in list_holders(api_cluster):
        worker.blobs.clear()
    assert (await pull_model(api_cluster)).code == "unavailable"


@pytest.mark.parametrize("model", [create_model(), LARGE_MODEL], ids=["small", "large"])
async def test_corrupt_model_is_never_delivered_completely(api_cluster, model):
    await api_cluster.submit(model=model)
    for worker in list_holders(api_cluster):
        next(iter(worker.blobs.values()))[100] ^= 1
    if model is LARGE_MODEL:
        with pytest.raises(aiohttp.ClientPayloadError):
            await pull_model(api_cluster)
    else:
        assert (await pull_model(api_cluster)).code == "corrupt"


async def test_versions_manifests_and_retention(api_cluster):
    await api_cluster.submit(create_spec(retain_versions=2))
    api_cluster.join_boxes({"north-1": "north"})
    for number in (1, 2, 3):
        await api_cluster.publish_version(model=b"model%d" % number, scalars={"loss": 1 / number})

    async def list_numbers(route, **query):
        versions = (await api_cluster.call(route, query, task="xray")).json["versions"]
        return [version["number"] for version in versions]

    assert await list_numbers(routes.LIST_VERSIONS) == [0, 1, 2, 3]
    assert await list_numbers(routes.LIST_VERSIONS, limit=2) == [2, 3]
    assert await list_numbers(routes.LIST_VERSIONS, since=0, limit=2) == [1, 2]
    assert await list_numbers(routes.LIST_VERSIONS, since=3) == []
    second = (await api_cluster.call(routes.GET_VERSION, task="xray", version=2)).json
    assert (second["metrics"], second["node"]) == ({"loss": 0.5}, api_cluster.leader)
    assert await list_numbers(routes.LIST_RECENT_VERSIONS) == [3]
    assert await list_numbers(routes.LIST_RECENT_VERSIONS, since_time=1e9) == [3]
    assert await list_numbers(routes.LIST_RECENT_VERSIONS, since_time=0, limit=3) == [1, 2, 3]
    assert 2 in await list_numbers(routes.LIST_RECENT_VERSIONS, since_time=second["publish_time"])

    assert (await pull_model(api_cluster, 2)).body == b"model2"
    assert "retain_versions=2" in (await pull_model(api_cluster, 1)).json["message"]
    assert (await pull_model(api_cluster, 4)).code == "not_found"
    manifest = (await api_cluster.call(routes.GET_MANIFEST, task="xray", version=3)).json
    assert [update["lease"] for update in manifest["updates"]] == ["north-1:3"]


async def test_status_lists_the_updates_of_open_and_sealed_rounds(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    leases = [await api_cluster.acknowledge_update() for _ in range(2)]
    pending = (await api_cluster.call(routes.LIST_PENDING_LEASES, task="xray")).json
    assert (pending["leases"], pending["latest_version"]) == (leases, 0)
    detail = (await api_cluster.call(routes.GET_TASK, task="xray")).json
    assert (detail["pending_count"], detail["open_round"]["merging"]) == (2, True)
    assert detail["site_update_counts"] == {"north": 1, "south": 1}


async def test_family_shows_its_affinity_and_splits_on_request(api_cluster):
    for name in ("ct", "xray"):
        await api_cluster.submit(create_spec(name, merge_family="chest", head_tensors=("head",)))
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.publish_version(affinity=[[1.0, -0.5], [0.25, 1.0]])
    (family,) = (await api_cluster.call(routes.LIST_FAMILIES)).json["families"]
    assert (family["groups"], family["affinity"]) == ([["ct", "xray"]], [[1, -0.5], [0.25, 1]])
    body = {"groups": [["ct"], ["xray"]]}
    assert (await api_cluster.call(routes.SPLIT_FAMILY, body, family="other")).code == "invalid"
    assert (await api_cluster.call(routes.SPLIT_FAMILY, body, family="chest")).code == "ok"
    (family,) = (await api_cluster.call(routes.LIST_FAMILIES)).json["families"]
    assert (family["groups"], family["measuring"]) == (body["groups"], False)


@pytest.mark.slow
async def test_unrelated_tenants_keep_their_own_affinities_under_one_family_name(api_cluster):
    api_cluster.join_boxes({"north-1": "north"})
    expected = []
    for tenant, value in (("radiology", 0.5), ("cardiology", -0.5)):
        names, affinity = [f"{tenant}-{index}" for index in "ab"], [[1, value], [value, 1]]
        keys = {"merge_family": "chest", "head_tensors": ("head",), "merge_size": 2}
        for name in names:
            await api_cluster.submit(create_spec(name, tenant=tenant, max_versions=1, **keys))
        await api_cluster.publish_version(names[0], affinity=affinity)
        expected.append((names, affinity))

    families = (await api_cluster.call(routes.LIST_FAMILIES)).json["families"]
    assert [(item["affinity_tasks"], item["affinity"]) for item in families] == expected
    assert [item["tenants"] for item in families] == [["radiology"], ["cardiology"]]


@pytest.mark.slow
async def test_backup_reads_a_blob_that_was_released_after_the_snapshot(api_cluster):
    await api_cluster.submit()
    state = Controller.load((await api_cluster.call(routes.CREATE_SNAPSHOT)).body).state
    (blob,) = state.blobs.values()
    await api_cluster.call(routes.CANCEL_TASK, task="xray")
    await api_cluster.call(routes.DELETE_TASK, task="xray")
    assert api_cluster.state.blobs == {}
    query = {"digest": blob.digest, "size": blob.size}
    reply = await api_cluster.call(routes.DOWNLOAD_BLOB, query, blob=blob.id)
    assert reply.body == create_model()


async def test_snapshot_comes_from_a_follower_that_has_caught_up(api_cluster, monkeypatch):
    leader = api_cluster.leader
    monkeypatch.setattr(api_cluster.drivers[leader].controller, "save", None)
    for node in (leader, api_cluster.follower):
        await api_cluster.submit(create_spec(node))
        reply = await api_cluster.call(routes.CREATE_SNAPSHOT, node=node)
        assert node in Controller.load(reply.body).state.tasks


@pytest.mark.slow
async def test_draining_never_leaves_fewer_nodes_than_copies(api_cluster):
    async def drain_node(name):
        return await api_cluster.send("PUT", routes.DRAIN_NODE.format_path(node=name))

    codes = [(await drain_node(name)).code for name in ("store0", "store1", "missing")]
    assert codes == ["ok", "conflict", "not_found"]
    await api_cluster.submit()
    assert api_cluster.workers["store0"].blobs == {}
    endpoints = (await api_cluster.call(routes.GET_ENDPOINTS, node=api_cluster.leader)).json
    expected = [api_cluster.worker_infos[name].control_address for name in AGGREGATORS[1:]]
    assert endpoints["control_addresses"] == expected


@pytest.mark.slow
async def test_draining_node_takes_a_copy_while_another_is_down(api_cluster):
    await api_cluster.send("PUT", routes.DRAIN_NODE.format_path(node="store0"))
    api_cluster.silent_nodes.add("store1")
    await wait_until(lambda: api_cluster.state.workers.keys() == {"store0/0", "store2/0"})

    assert (await api_cluster.submit()).code == "ok"


@pytest.mark.slow
async def test_extreme_but_valid_specs_leave_the_leader_running(api_cluster):
    generator, leader = random.Random(0), api_cluster.leader
    floats, integers = [5e-324, 1e-9, 1.0, 1e15], [1, 10**15]
    choices = dict.fromkeys(["train_seconds", "round_seconds", "weight", "compute_units"], floats)
    choices |= dict.fromkeys(["uplink_mbps", "abort_seconds"], (None, *floats))
    choices |= dict.fromkeys(["min_updates", "max_leases", "evaluation_box_count"], integers)
    choices |= {"min_work_fraction": floats[:3], "max_staleness": [0, 100]}
    api_cluster.join_boxes({f"north-{index}": "north" for index in range(4)})
    await api_cluster.submit()
    for index in range(60):
        keys = {key: generator.choice(choices[key]) for key in generator.sample(list(choices), 3)}
        name = f"task{index}"
        reply = await api_cluster.submit(create_spec(name, **keys))
        assert reply.code in ("ok", "invalid"), (keys, reply.body)
        for route in (routes.LIST_TASKS, routes.GET_METRICS):
            assert (await api_cluster.call(route)).code == "ok", keys
        if index % 3:
            await api_cluster.call(routes.CANCEL_TASK, task=name)
    assert (api_cluster.leader, api_cluster.state.epoch) == (leader, 1)


@pytest.mark.slow
async def test_change_warns_of_a_task_key_that_it_adds_to_the_config(api_cluster):
    await api_cluster.submit()
    body = {"changes": {"config": {"max_versions": 5}}}

    reply = await api_cluster.call(routes.UPDATE_TASK, body, task="xray")

    assert any("config.max_versions goes to the trainer" in x for x in reply.json["warnings"])


@pytest.mark.slow
async def test_site_task_has_no_unset_key_that_an_earlier_client_would_refuse(api_cluster):
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.submit()

    (task,) = (await api_cluster.call(routes.LIST_SITE_TASKS, site="north")).json["tasks"]

    assert "variance_tensors" not in task["spec"]
    assert task["spec"].keys() >= {"bundle", "privacy", "best_metric", "best_mode"}


@pytest.mark.slow
async def test_change_warns_of_an_absent_config_key_that_it_removes(api_cluster):
    await api_cluster.submit(create_spec(config={"rate": 1}))
    body = {"changes": {"config": {"rate": None, "rtae": None}}}

    reply = await api_cluster.call(routes.UPDATE_TASK, body, task="xray")

    (warning,) = [text for text in reply.json["warnings"] if "to remove" in text]
    assert "'rtae'" in warning
