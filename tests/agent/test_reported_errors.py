"""What a researcher learns about failures, with real agents on a real cluster."""

import contextlib

import numpy as np
from support.agents import run_agent
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import TaskSpec

MODEL = {"weight": np.zeros(4, np.float32)}
TRAINER = """
import time
from lomara.trainer import TrainResult
def train(model, context):
    {statement}
    return TrainResult(model, 1)
def evaluate(model, context):
    raise KeyError
"""


def submit_task(client, name, **keys):
    defaults = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
    spec = TaskSpec(name=name, train_seconds=1, round_seconds=100, **defaults | keys)
    client.submit_task(spec, MODEL)


def test_errors_name_their_box_and_site(cluster, tmp_path):
    with cluster.create_client() as client, contextlib.ExitStack() as stack:
        policy_path = write_policy(tmp_path / "empty-box", options={"sample_count": 0})
        stack.enter_context(run_agent(policy_path, client.admin.create_site_token("north").token))
        submit_task(client, "empty")
        wait_until(lambda: client.get_task("empty").last_rejection)
        detail = client.get_task("empty")
        client.cancel_task("empty")

    assert "sample_count=0" in detail.last_rejection
    assert "box empty-box at site north" in detail.last_rejection
    assert detail.site_error_counts == {"north": detail.error_counts}
    source = detail.last_errors["no_samples"]
    assert (source.box, source.site) == ("empty-box", "north")


def test_task_publishes_although_evaluate_raises_and_a_box_is_revoked(cluster, tmp_path):
    """The third box never finishes, so each version revokes its lease as stale."""
    with cluster.create_client() as client, contextlib.ExitStack() as stack:
        token = client.admin.create_site_token("south").token
        for name in ("first", "second", "hung"):
            trainers = {"trainer": {"entry": "main"}}
            policy_path = write_policy(tmp_path / name, trainers=trainers)
            policy_path.with_name("main.py").write_text(
                TRAINER.format(statement="time.sleep(600)" if name == "hung" else "pass")
            )
            stack.enter_context(run_agent(policy_path, token))
        wait_until(lambda: client.get_status().online_box_count == 3)
        keys = {"min_updates": 2, "target_updates": 2, "max_staleness": 0, "max_versions": 2}
        submit_task(client, "evaluated", evaluation_box_count=3, **keys)
        versions = list(client.watch_task("evaluated", timeout_seconds=120))
        detail = client.get_task("evaluated")

    assert [version.update_count for version in versions] == [2, 2]
    assert detail.site_error_counts["south"]["evaluate.KeyError"] >= 2
    assert detail.last_errors["revoked"].box == "hung"
