"""What an operator sees of a hospital's boxes and gateways, and its administrator of a failure."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.commands import run_lomara
from support.gateways import Gateway
from support.hospitals import open_hospital
from support.waiting import wait_until

from lomara.coordinator.api.site_metrics import MAX_GATEWAYS_PER_SITE, collect_gateway_metrics
from lomara.deployment.local import LocalCluster
from lomara.protocol import routes
from lomara.protocol.gateway_api import GatewayStatus
from lomara.runtime.version import get_version

TRAINER = """
from lomara.trainer import TrainResult

def train(model, context):
    print(f"training {context.task} \\x1b[2J")
    if context.task == "broken":
        raise ValueError("row 17 has no label")
    return TrainResult(model, 10)
"""


def read_samples(client):
    route = routes.GET_METRICS
    text = client.session.send(route.method, route.path, lambda reply: reply.read()).decode()
    samples = (x for family in text_string_to_metric_families(text) for x in family.samples)
    return {(x.name, *sorted(x.labels.values())): x.value for x in samples}


def test_a_site_cannot_multiply_the_series_of_gateways():
    gateways = [GatewayStatus(f"g{x}", "north", 0, 0, 0, 0, 0.0, None, None) for x in range(500)]

    counts, workers, *_ = collect_gateway_metrics(gateways)

    assert [sample.value for sample in counts.samples] == [0, 500]
    assert len(workers.samples) == MAX_GATEWAYS_PER_SITE


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
def test_alert_rules_fire_for_an_offline_site_or_gateway_and_a_zone():
    command = ["promtool", "test", "rules", Path(__file__).with_name("alert_cases.yml")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.slow
def test_site_of_another_cell_is_monitored_and_its_box_shows_a_failure(tmp_path):
    (directory := tmp_path / "north").mkdir()
    (directory / "site_trainer.py").write_text(TRAINER)
    trainers = {"trainer": {"entry": "site_trainer", "directory": str(directory)}}
    with (
        LocalCluster.create(tmp_path / "cluster", cell_count=2) as cluster,
        open_hospital(cluster, directory) as hospital,
    ):
        client = hospital.operator
        gateway = Gateway(cluster, client, directory / "relay", "north")
        gateway.start()
        agent = hospital.start_box("box", trainers=trainers)
        hospital.submit_task("sound")
        hospital.wait_for_task("sound")
        hospital.submit_task("broken")
        wait_until(lambda: read_samples(client).get(("lomara_site_errors", "north")))
        client.cancel_task("broken")

        samples = read_samples(client)
        assert client.admin.get_site_cell("north").cell == 1
        assert samples["lomara_site_online_boxes", "north"] == 1
        assert samples["lomara_site_updates_total", "north"] == 1
        assert samples["lomara_gateway_workers", "north", "relay"] == 1
        assert samples["lomara_installations", get_version(), "gateway"] == 1
        assert not any("box" in key for key in samples if key[0] != "lomara_installations")

        agent.terminate()
        gateway.kill()
        keys = [("lomara_site_online_boxes", "north"), ("lomara_gateway_workers", "north", "relay")]
        wait_until(lambda: list(map(read_samples(client).get, keys)) == [0, 0])

    policy = directory / "box/policy.toml"
    first, *_ = json.loads(run_lomara("failures", policy, "--json").stdout)
    assert (first["tasks"], first["error_type"]) == (["broken"], "ValueError")
    log = run_lomara("trainer-log", policy, first["lease"]).stdout
    assert "training broken" in log and "ValueError: row 17 has no label" in log
    assert "training sound" not in log and "\x1b" not in log
    refusal = run_lomara("trainer-log", policy, "--task", "sound")
    assert refusal.returncode == 1 and "no failed lease of task 'sound'" in refusal.stderr
    assert "no agent has run" in run_lomara("failures", tmp_path).stderr
