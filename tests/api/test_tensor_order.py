"""Key `tensor_order`, ties and repeated submissions, through the HTTP API."""

from collections import OrderedDict

import numpy as np
import pytest

from lomara.client.models import encode_model
from lomara.protocol import routes
from lomara.protocol.tensors import compute_digest, description, serialize_tensors
from lomara.testing.api_cluster import create_spec

ARRAYS = {name: np.full(2, index, np.float32) for index, name in enumerate("abc")}


def encode_arrays(names, is_state_dict=False):
    tensors = OrderedDict((name, ARRAYS[name]) for name in names)
    if is_state_dict:
        tensors._metadata = {"": {"version": 1}}
    return bytes(encode_model(tensors))


@pytest.mark.parametrize(
    ("names", "expected"),
    [("ab", "lacks 'c'"), ("abd", "unknown name 'd', and lacks 'c'"), ("abca", "repeats 'a'")],
)
async def test_tensor_order_must_list_each_name_once(api_cluster, names, expected):
    reply = await api_cluster.submit(create_spec(tensor_order=tuple(names)), encode_arrays("abc"))
    assert reply.code == "invalid" and expected in reply.json["message"]

    await api_cluster.submit(create_spec(), encode_arrays("abc"))
    request = {"changes": {"tensor_order": list(names)}}
    reply = await api_cluster.call(routes.UPDATE_TASK, request, task="xray")
    assert reply.code == "invalid" and "`tensor_order`" in reply.json["message"]


async def test_file_without_a_declaration_is_stored_unchanged(api_cluster):
    model = bytes(serialize_tensors(ARRAYS, {"author": "maya"}))

    assert (await api_cluster.submit(create_spec(), model)).json["digest"] == compute_digest(model)


@pytest.mark.parametrize(("is_state_dict", "code"), [(False, "ok"), (True, "conflict")])
async def test_repeated_submission_compares_only_a_declared_order(api_cluster, is_state_dict, code):
    first = await api_cluster.submit(create_spec(), encode_arrays("bca", is_state_dict))

    second = await api_cluster.submit(create_spec(), encode_arrays("abc", is_state_dict))

    assert second.code == code
    if code == "ok":
        assert second.json["digest"] == first.json["digest"]
    else:
        assert "other tensors, ties or tensor order" in second.json["message"]


async def test_submission_can_be_repeated_with_the_updated_tensor_order(api_cluster):
    await api_cluster.submit(create_spec(), encode_arrays("abc"))
    request = {"changes": {"tensor_order": list("cab")}}
    assert (await api_cluster.call(routes.UPDATE_TASK, request, task="xray")).code == "ok"

    reply = await api_cluster.submit(create_spec(tensor_order=tuple("cab")), encode_arrays("abc"))

    assert reply.code == "ok"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("metadata", "names", "is_state_dict", "code"),
    [
        ({}, "abc", True, "ok"),
        ({}, "bca", False, "ok"),
        ({"lomara.order": "[1,2,0]"}, "bca", True, "ok"),
        ({"lomara.order": "[1,2,0]"}, "bca", False, "ok"),
        ({}, "bca", True, "conflict"),
        ({"lomara.order": "[1,2,0]"}, "cab", True, "conflict"),
    ],
)
async def test_task_of_an_earlier_release_accepts_its_repetition(
    api_cluster, monkeypatch, metadata, names, is_state_dict, code
):
    with monkeypatch.context() as patch:  # Those releases stored no content_digest.
        patch.setattr(description, "compute_content_digest", lambda model, has_tensor_order: "")
        await api_cluster.submit(create_spec(), bytes(serialize_tensors(ARRAYS, metadata)))

    reply = await api_cluster.submit(create_spec(), encode_arrays(names, is_state_dict))

    assert reply.code == code
