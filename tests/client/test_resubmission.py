"""The SDK repeats a submission that an earlier SDK encoded with other order entries."""

import msgspec
import numpy as np
import pytest
from client.test_failover import coordinators, create_reply, create_spec

from lomara.client import LomaraError
from lomara.protocol import api
from lomara.protocol.tensors import compute_digest, serialize_tensors

__all__ = ["coordinators"]

# The layout's order is "bca". That of safetensors' load_file is "cba".
ARRAYS = {"a": np.ones(2, np.float32), "b": np.ones(2, np.float64), "c": np.ones(2, np.int64)}


def start_coordinator(coordinators, stored_model):
    """Return a client of a coordinator whose task has `stored_model` as version 0, if any."""
    digest = stored_model and compute_digest(stored_model)

    def send_reply(handler):
        if handler.command == "POST":
            status, body = 409, api.ErrorResponse("conflict", "the task exists")
            if coordinators.requests[-1][1].partition(b"\n")[2] == stored_model:
                status, body = 200, api.SubmitResponse("triage", digest, [])
        elif stored_model:
            version = api.VersionInfo("triage", 0, digest, 0, True, 0, 0, 0, "", "", {}, {}, 0)
            status, body = 200, version
        else:
            status, body = 404, api.ErrorResponse("not_found", "version 0 is not recorded")
        create_reply(status, msgspec.json.encode(body))(handler)

    return coordinators.start(send_reply)


@pytest.mark.parametrize(("names", "metadata"), [("bca", {}), ("cba", {"lomara.order": "[2,1,0]"})])
def test_submission_of_an_earlier_sdk_is_repeatable(coordinators, names, metadata):
    stored_model = serialize_tensors(ARRAYS, metadata)
    client = start_coordinator(coordinators, stored_model)

    (response,) = client.submit_tasks([(create_spec(), {name: ARRAYS[name] for name in names})])

    assert response.digest == compute_digest(stored_model)


@pytest.mark.parametrize(
    ("names", "stored_model"),
    [
        ("abc", serialize_tensors(ARRAYS)),
        ("cba", serialize_tensors(ARRAYS, {"lomara.order": "[2,0,1]"})),
        ("bca", serialize_tensors(ARRAYS | {"a": np.zeros(2, np.float32)})),
        ("bca", None),
    ],
    ids=["other_default_order", "other_recorded_order", "other_values", "no_version"],
)
def test_conflict_with_another_model_is_not_retried(coordinators, names, stored_model):
    client = start_coordinator(coordinators, stored_model)

    with pytest.raises(LomaraError, match="the task exists"):
        client.submit_task(create_spec(), {name: ARRAYS[name] for name in names})
    assert sum(bool(body) for _, body in coordinators.requests) == 1


def test_repetition_has_the_start_time_of_the_first_request(coordinators):
    """With a later start time, it would recreate a task that was deleted between the requests."""
    client = start_coordinator(coordinators, serialize_tensors(ARRAYS))

    for _ in range(2):
        client.submit_task(create_spec(), {name: ARRAYS[name] for name in "bca"})

    start_times = [float(text) for text in coordinators.start_times if text]
    assert start_times[0] == start_times[1] < start_times[2] == start_times[3]
    assert len({key for key, _ in coordinators.requests if key}) == 4


def test_submissions_may_be_an_iterator(coordinators):
    stored_model = serialize_tensors(ARRAYS)
    client = start_coordinator(coordinators, stored_model)

    (response,) = client.submit_tasks(zip([create_spec()], [stored_model], strict=True))

    assert response.digest == compute_digest(stored_model)
