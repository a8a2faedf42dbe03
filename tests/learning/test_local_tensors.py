"""Local tensors stay on their box, and reach only the later tasks that may have them."""

import contextlib
import shutil
from pathlib import Path

import numpy as np
import pytest
from support import personal_trainer
from support.agents import run_agent
from support.policies import write_policy
from support.three_sites import create_spec, wait_for_steps
from support.waiting import wait_until

from lomara.client import Client, LomaraError
from lomara.protocol.tasks import PrivacySpec

pytestmark = pytest.mark.slow

STEPS = {"a": 1.0, "b": 2.0, "c": 6.0}
MODEL = {"weight": np.zeros(4, np.float32), "head": np.zeros(50_000, np.float32)}
EVALUATION_KEYS = {"max_versions": 0, "evaluation_box_count": 3}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("boxes")


def write_box_policy(directory, name, **options):
    keys = {"bundles": {}} if name == "a" and shutil.which("bwrap") else {}
    return write_policy(
        directory / name, "personal_trainer", {"step": STEPS[name], **options}, **keys
    )


@pytest.fixture(scope="module")
def client(cluster, directory):
    """Task `personal` has trained three versions."""
    with cluster.create_client() as client, contextlib.ExitStack() as stack:
        for name in STEPS:
            token = client.admin.create_site_token(name).token
            stack.enter_context(run_agent(write_box_policy(directory, name), token))
        wait_until(lambda: client.get_status().online_box_count == len(STEPS))
        submit_task(client, "personal", max_versions=3)
        client.wait_for_task("personal", timeout_seconds=60)
        yield client


def submit_task(client, name, model=MODEL, **keys):
    return client.submit_task(create_spec(name, **{"local_tensors": ("head",)} | keys), model)


def get_heads(client, task):
    client.wait_for_task(task, timeout_seconds=60)
    return {x.site: x.evaluation.values["loss"] for x in client.list_site_metrics(task)}


def wait_for_error(client, task, error_type):
    """Return the sites that have it."""
    wait_until(lambda: error_type in client.get_task(task).error_advice)
    client.cancel_task(task)
    return {
        x for x, counts in client.get_task(task).site_error_counts.items() if error_type in counts
    }


def test_each_box_continues_its_own_values_and_uploads_none(client):
    assert wait_for_steps(client, "personal") == pytest.approx([0, 3, 6])
    assert not client.pull_model("personal").to_numpy()["head"].any()
    assert client.get_task("personal").info.update_bytes < 1000


def test_later_task_evaluates_them_only_with_state_from(client):
    model = client.pull_model("personal")

    submit_task(client, "with-state", model, state_from="personal", **EVALUATION_KEYS)
    warnings = submit_task(client, "without-state", model, **EVALUATION_KEYS).warnings

    assert get_heads(client, "with-state") == {"a": 3, "b": 6, "c": 18}
    assert set(get_heads(client, "without-state").values()) == {0}
    assert "without `state_from`" in warnings[0]


def test_fork_continues_a_copy_and_passes_on_those_of_its_parent(client):
    keys = {"sites": ["a"], "min_updates": 1, "target_updates": 1, "max_versions": 1}
    client.fork_task("personal", "child", keys)
    client.wait_for_task("child", timeout_seconds=60)

    client.fork_task("child", "grandchild", {"sites": None, **EVALUATION_KEYS})
    client.fork_task("personal", "sibling", EVALUATION_KEYS)

    assert get_heads(client, "grandchild") == {"a": 4, "b": 6, "c": 18}
    assert get_heads(client, "sibling")["a"] == 3


def test_other_tenants_datasets_and_public_tasks_are_refused(client):
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=8.0)
    submit_task(client, "private", privacy=privacy, state_from="personal")
    assert client.wait_for_task("private", timeout_seconds=60).error_counts == {}

    for keys, expected in (
        ({"state_from": "private"}, r"only another task with \[privacy\]"),
        ({"state_from": "personal", "tenant": "other"}, "has no such task"),
        ({"state_from": "personal", "dataset": "other"}, "has dataset 'data'"),
        ({"local_tensors": ("haed",)}, "local_tensors pattern 'haed' matches no tensor"),
        ({"local_tensors": ("*",)}, "selects every tensor"),
    ):
        with pytest.raises(LomaraError, match=expected):
            submit_task(client, "refused", **keys)


def test_missing_mismatched_and_infinite_values_fail_with_their_cause(client):
    submit_task(client, "only-a", sites=("a",), min_updates=1, target_updates=1)
    client.wait_for_task("only-a", timeout_seconds=60)
    submit_task(client, "missing", state_from="only-a", **EVALUATION_KEYS)
    submit_task(client, "mismatched", MODEL | {"head": np.zeros(3)}, state_from="personal")
    submit_task(client, "infinite", config={"step": 1e300})

    assert "a" not in wait_for_error(client, "missing", "evaluate.no_local_tensors")
    assert wait_for_error(client, "mismatched", "local_tensors_mismatch")
    wait_until(lambda: "invalid_tensors" in client.get_task("infinite").error_counts)
    client.cancel_task("infinite")


def test_rejected_update_leaves_the_boxs_values_as_they_were(client):
    keys = {"sites": ("b",), "min_updates": 1, "target_updates": 1, "max_update_norm": 10.0}
    submit_task(client, "rejected", config={"step": 1000.0}, **keys)
    wait_until(lambda: client.get_task("rejected").error_counts.get("invalid"))
    client.cancel_task("rejected")

    client.fork_task("rejected", "after-rejection", {"max_versions": 0, "evaluation_box_count": 1})

    assert get_heads(client, "after-rejection") == {"b": 1000}


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_sandboxed_bundle_keeps_them_too(client, tmp_path):
    (tmp_path / "code").mkdir()
    shutil.copy(Path(personal_trainer.__file__), tmp_path / "code/trainer.py")
    digest = client.bundles.push_bundle(tmp_path / "code", "tenant").digest
    client.admin.create_user("officer", "site_admin", tmp_path / "officer", "a")
    with Client(tmp_path / "officer") as officer:
        officer.get_site().approve_bundle(digest)
    keys = {"trainer": None, "bundle": digest, "min_updates": 1, "target_updates": 1}

    submit_task(client, "sandboxed", state_from="personal", **keys)

    assert wait_for_steps(client, "sandboxed") == pytest.approx([3, 4])


def test_site_keeps_them_from_a_later_task_by_its_policy_or_a_withdrawal(client, directory):
    client.get_site("a").withdraw_from_task("personal")
    write_box_policy(directory, "b", cohort="consented")
    wait_until(lambda: "the policy changed" in (directory / "b/agent.log").read_text())

    submit_task(client, "later", state_from="personal", **EVALUATION_KEYS)

    wait_until(
        lambda: (
            "withdrawn from the task of `state_from`"
            in client.get_task("later").share.unavailable_boxes
        )
    )
    assert wait_for_error(client, "later", "evaluate.local_tensors_forbidden") == {"b"}


def test_withdrawal_also_withholds_them_from_a_fork_of_a_fork(client):
    keys = {"sites": ["c"], "min_updates": 1, "target_updates": 1, "max_versions": 1}
    submit_task(client, "origin", **keys | {"sites": ("c",)})
    client.wait_for_task("origin", timeout_seconds=60)
    client.get_site("c").withdraw_from_task("origin")
    client.fork_task("origin", "intermediate", {})

    client.fork_task("intermediate", "descendant", {"evaluation_box_count": 1})
    client.fork_task("intermediate", "evaluation", {"max_versions": 0, "evaluation_box_count": 1})

    assert get_heads(client, "descendant") == {"c": STEPS["c"]}
    assert wait_for_error(client, "evaluation", "evaluate.no_local_tensors") == {"c"}
    client.cancel_task("intermediate")
