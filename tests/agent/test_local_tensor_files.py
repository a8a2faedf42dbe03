"""A box enforces the rules of `state_from` itself, whatever a grant says."""

from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from support.policies import write_policy

from lomara.agent.site.local_tensors import LocalTensorFiles
from lomara.agent.site.policy import load_policy
from lomara.agent.site.storage import LeaseFiles
from lomara.agent.training.frozen import FrozenTensors
from lomara.agent.training.messages import LOCAL_INPUT_FILE_NAME, LOCAL_OUTPUT_FILE_NAME
from lomara.agent.work import WorkError
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.tasks import Member, PrivacySpec
from lomara.protocol.tensors import serialize_tensors, view_tensors

PRIVACY = PrivacySpec(clip_norm=1.0, max_epsilon=1.0)


def open_files(directory, task, **fields):
    defaults = {"tenants": ["lab"], "dataset": "data", "trainer": "trainer", "privacy": None}
    local = LocalTensors(("head",), (("source", "source-id"),), requires_source=True)
    grant = SimpleNamespace(
        members=[Member(task)], task_ids=(f"{task}-id",), local=local, **defaults | fields
    )
    policy = load_policy(write_policy(directory, datasets={"data": {}, "other": {}}))
    return LocalTensorFiles(create_lease_files(directory), grant, policy)


def create_lease_files(directory):
    (directory / "leases/lease").mkdir(parents=True, exist_ok=True)
    return LeaseFiles("box:1", directory / "leases/lease", directory / "residuals/unused")


def store_values(directory, task, value=1.0, is_acknowledged=True, **fields):
    files, content = open_files(directory, task, **fields), {"head": np.full(3, value)}
    (directory / "leases/lease" / LOCAL_OUTPUT_FILE_NAME).write_bytes(serialize_tensors(content))
    files.stage_output()
    create_lease_files(directory).close(is_acknowledged)  # As a restarted agent would.


def read_input(directory, task):
    files = open_files(directory, task)
    files.prepare_input()
    return view_tensors((directory / "leases/lease" / LOCAL_INPUT_FILE_NAME).read_bytes())["head"][
        0
    ]


@pytest.mark.parametrize(
    ("source_fields", "task", "fields", "error_type"),
    [
        ({}, "later", {"privacy": PRIVACY}, None),
        ({"privacy": PRIVACY}, "later", {"privacy": PRIVACY}, None),
        ({"privacy": PRIVACY}, "later", {}, "local_tensors_forbidden"),
        ({"privacy": PRIVACY}, "source", {}, "local_tensors_forbidden"),
        ({"trainer": "removed"}, "later", {}, "local_tensors_forbidden"),
        ({"trainer": "bundle:" + "0" * 64}, "later", {}, "local_tensors_forbidden"),
        ({}, "later", {"tenants": ["other"]}, "no_local_tensors"),
        ({}, "later", {"dataset": "other"}, "no_local_tensors"),
    ],
)
def test_values_reach_only_a_task_that_may_have_them(
    tmp_path, source_fields, task, fields, error_type
):
    store_values(tmp_path, "source", **source_fields)
    files = open_files(tmp_path, task, **fields)

    if error_type is None:
        files.prepare_input()
    else:
        with pytest.raises(WorkError, match=error_type):
            files.prepare_input()

    assert (tmp_path / "leases/lease" / LOCAL_INPUT_FILE_NAME).exists() == (error_type is None)


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(True, 2), (False, 1)])
def test_values_advance_only_with_a_receipt(tmp_path, is_acknowledged, expected):
    store_values(tmp_path, "source", 1)

    store_values(tmp_path, "source", 2, is_acknowledged)

    assert read_input(tmp_path, "source") == expected


@pytest.mark.parametrize("task", ["source", "later"])
@pytest.mark.parametrize(
    "damage",
    [
        lambda content: content[:-2] + bytes([content[-2] ^ 1]) + content[-1:],
        lambda content: content.replace(b'"head"', b'"heae"'),
        lambda content: content[:-1],
        lambda content: b"",
    ],
    ids=["value", "name", "truncated", "empty"],
)
def test_damaged_values_fail_the_lease_and_are_kept(tmp_path, task, damage):
    store_values(tmp_path, "source")
    [path] = tmp_path.rglob("source@*")
    path.write_bytes(damage(path.read_bytes()))

    with pytest.raises(WorkError, match="local_tensors_corrupt"):
        read_input(tmp_path, task)

    assert path.exists()


def test_values_without_a_digest_are_read(tmp_path):
    store_values(tmp_path, "source")
    [path] = tmp_path.rglob("source@*")
    origin = '{"trainer":"trainer","dataset_digest":"","is_private":false,"format_version":1}'
    path.write_bytes(serialize_tensors({"head": np.full(3, 7.0)}, {"lomara_origin": origin}))

    assert read_input(tmp_path, "source") == 7


def test_lease_without_a_receipt_keeps_no_copy_of_its_source(tmp_path):
    store_values(tmp_path, "source")

    assert read_input(tmp_path, "later") == 1

    assert not list(tmp_path.rglob("later@*"))


def test_policy_that_removes_the_sources_trainer_ends_a_lease_that_has_copied_it(tmp_path):
    store_values(tmp_path, "source")
    files = open_files(tmp_path, "later", trainer="other")
    files.prepare_input()
    policy = load_policy(write_policy(tmp_path, datasets={"data": {}, "other": {}}))
    files.check_source(policy)

    with pytest.raises(WorkError, match="local_tensors_forbidden"):
        files.check_source(replace(policy, trainers={"other": policy.trainers["trainer"]}))


@pytest.mark.parametrize("is_trained_in_place", [False, True])
def test_result_may_omit_local_tensors_only_if_it_trained_them_in_place(
    tmp_path, is_trained_in_place
):
    (path := tmp_path / "frozen").write_bytes(serialize_tensors({"head": np.ones(3)}))
    frozen = FrozenTensors(str(path), {"head"})
    frozen.load_trainer_tensors()["head"] += is_trained_in_place

    with (
        nullcontext() if is_trained_in_place else pytest.raises(WorkError, match="invalid_tensors")
    ):
        frozen.restore_placeholders({})


def test_empty_local_tensor_is_saved_and_loaded(tmp_path):
    tensors, local_path = {"head": np.ones(0, np.float32)}, tmp_path / "local"
    (path := tmp_path / "frozen").write_bytes(serialize_tensors(tensors))
    frozen = FrozenTensors(str(path), {"head"}, local_path)
    frozen.restore_placeholders(frozen.load_trainer_tensors())
    frozen.write_local_tensors(local_path)

    assert FrozenTensors(str(path), {"head"}, local_path).tensors["head"].shape == (0,)
