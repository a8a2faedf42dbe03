"""A real agent's evaluation that is lost with a node's worker."""

import psutil
import pytest
from support.agents import run_agent
from support.gateways import submit_task
from support.policies import write_policy
from support.waiting import wait_until

pytestmark = pytest.mark.slow

# The loss is the number of calls so far. Each returns once the file `resume` exists.
BLOCKING_TRAINER = """
import time
from lomara.trainer import EvaluationResult, TrainResult

def train(model, context):
    return TrainResult(model, 1)

def evaluate(model, context):
    with context.data_path.with_name("calls").open("a") as file:
        file.write("x")
        call_count = file.tell()
    while not context.data_path.with_name("resume").exists():
        time.sleep(0.01)
    return EvaluationResult(4, {"loss": call_count})
"""


def find_process(cluster, module):
    children = psutil.Process(cluster.get_node_pid(cluster.config.nodes[0].name)).children()
    (process,) = [child for child in children if module in child.cmdline()]
    return process


@pytest.mark.parametrize("is_crash", [True, False])
@pytest.mark.parametrize("has_leader", [True, False])
def test_evaluation_counts_once_after_a_crash_or_a_stop(
    start_cluster, tmp_path, has_leader, is_crash
):
    cluster = start_cluster(coordinator_count=1).cluster
    worker = find_process(cluster, "lomara.aggregator.worker")
    directory = tmp_path / "box"
    trainers = {"trainer": {"entry": "blocking_trainer", "directory": str(directory)}}
    path = write_policy(directory, trainers=trainers, state_directory="state")
    (directory / "blocking_trainer.py").write_text(BLOCKING_TRAINER)
    egress_path = directory / "state" / "egress.jsonl"
    with (
        cluster.create_client() as client,
        run_agent(path, client.admin.create_site_token("site").token),
    ):
        submit_task(client, "task", dataset="data", evaluation_box_count=1, min_updates=2)
        wait_until((directory / "calls").exists)

        worker.suspend()
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
        (directory / "resume").touch()
        wait_until(lambda: '"evaluated"' in egress_path.read_text())
        if not has_leader:
            find_process(cluster, "lomara.coordinator.server").kill()
        if is_crash:
            worker.kill()
        else:
            worker.terminate()
            worker.resume()
        wait_until(lambda: not worker.is_running())  # The node restarts both processes.

        cluster.wait_until_ready()
        wait_until(lambda: client.get_version("task").evaluation_count)
        version = client.get_version("task")
    lease_count = egress_path.read_text().count('"type":"evaluation"')  # One for each lease.
    assert lease_count in ((2,) if is_crash else (1, 2))
    assert (version.evaluation_count, version.evaluation) == (1, {"loss": lease_count})
