"""A box enforces the rules of `state_from` itself, whatever a grant says."""

from types import SimpleNamespace

import numpy as np
import pytest
from support.policies import write_policy

from lomara.agent.site.local_tensors import LocalTensorFiles
from lomara.agent.site.policy import load_policy
from lomara.agent.training.messages import LOCAL_INPUT_FILE_NAME, LOCAL_OUTPUT_FILE_NAME
from lomara.agent.work import WorkError
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.tasks import Member, PrivacySpec
from lomara.protocol.tensors import serialize_tensors

PRIVACY = PrivacySpec(clip_norm=1.0, max_epsilon=1.0)


def open_files(directory, task, **fields):
    defaults = {"tenants": ["lab"], "dataset": "data", "trainer": "trainer", "privacy": None}
    local = LocalTensors(("head",), (("source", "source-id"),), requires_source=True)
    grant = SimpleNamespace(
        members=[Member(task)], task_ids=(f"{task}-id",), local=local, **defaults | fields
    )
    policy = load_policy(write_policy(directory, datasets={"data": {}, "other": {}}))
    return LocalTensorFiles(directory / "local", directory, grant, policy)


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
    (tmp_path / LOCAL_OUTPUT_FILE_NAME).write_bytes(serialize_tensors({"head": np.ones(3)}))
    open_files(tmp_path, "source", **source_fields).store_output()
    files = open_files(tmp_path, task, **fields)

    if error_type is None:
        files.prepare_input()
    else:
        with pytest.raises(WorkError, match=error_type):
            files.prepare_input()

    assert (tmp_path / LOCAL_INPUT_FILE_NAME).exists() == (error_type is None)
