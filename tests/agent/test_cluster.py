"""Real agents, from enrolment to published versions, on a real cluster."""

import contextlib
import dataclasses
import re
from datetime import timedelta
from typing import Any

import ml_dtypes
import numpy as np
import pytest
from support.agent_cluster import TIMEOUT_SECONDS, client, create_token, wait_until
from support.agents import run_agent
from support.policies import MARKER, write_policy
from support.proxies import run_proxy

from lomara.client import Client, TaskSpec
from lomara.protocol.values import parse_lease_id
from lomara.security.certificates import (
    Authority,
    encode_certificate,
    load_certificate,
    load_private_key,
)
from lomara.security.credentials import Credentials
from lomara.security.identity import NODE_AUTHORITY_NAME
from lomara.security.profile import load_profile

__all__ = ["client"]

pytestmark = pytest.mark.slow

MODEL = {"weight": np.linspace(1, 2, 50_000, dtype=np.float32)}


def submit_task(client: Client, name: str, model: Any = MODEL, **fields: Any) -> None:
    defaults = {"min_updates": 1, "target_updates": 1, "max_versions": 1}
    spec = TaskSpec(
        name=name,
        tenant="tenant",
        dataset="data",
        trainer="trainer",
        train_seconds=1,
        round_seconds=100,
        **{**defaults, **fields},
    )
    client.submit_task(spec, model)


def wait_for_end(client: Client, task: str) -> list[int]:
    return [version.number for version in client.watch_task(task, timeout_seconds=TIMEOUT_SECONDS)]


def test_version_equals_numpy_fedavg_of_its_manifest(client, tmp_path):
    boxes = {
        "small": {"step": 0.5, "sample_count": 10},
        "large": {"step": -0.125, "sample_count": 25},
    }
    model = {
        "weight": np.arange(12, dtype=np.float32).reshape(3, 4).T,
        "half": np.ones(3, ml_dtypes.bfloat16),
        "count": np.array(5),
    }
    fields = {"min_updates": 2, "target_updates": 2, "max_staleness": 0, "max_versions": 3}
    submit_task(client, "fedavg", model, evaluation_box_count=2, **fields)
    with contextlib.ExitStack() as stack:
        for name, options in boxes.items():
            policy_path = write_policy(tmp_path / name, options=options)
            stack.enter_context(run_agent(policy_path, create_token(client)))
        assert wait_for_end(client, "fedavg") == [1, 2, 3]
        wait_until(lambda: client.get_version("fedavg").evaluation_count == 2)

    expected = model["weight"]
    for version in (1, 2, 3):
        updates = client.get_manifest("fedavg", version).updates
        sources = [boxes[parse_lease_id(update.lease)[0]] for update in updates]
        assert len(sources) == 2
        expected = np.average(
            [expected + source["step"] for source in sources],
            axis=0,
            weights=[source["sample_count"] for source in sources],
        )
        actual = client.pull_model("fedavg", version).to_numpy()
        np.testing.assert_allclose(actual["weight"], expected, rtol=1e-6)
        assert actual["count"] == 5 + version
        assert all(actual[name].dtype == model[name].dtype for name in model)
    assert client.get_version("fedavg").evaluation == {"loss": pytest.approx(expected.mean())}


def test_samples_and_exception_text_reach_no_server(cluster, client, tmp_path):
    policy_path = write_policy(tmp_path / "marked")
    submit_task(client, "working")
    submit_task(client, "raising", config={"mode": "raise"})
    submit_task(client, "undeclared", config={"mode": "extra_tensor"})
    with run_agent(policy_path, create_token(client)):
        wait_for_end(client, "working")
        wait_until(lambda: client.get_task("raising").error_counts.get("ValueError"))
        wait_until(lambda: client.get_task("undeclared").error_counts.get("invalid_tensors"))
    warnings = []
    with pytest.raises(TimeoutError):
        list(client.watch_task("raising", timeout_seconds=0, on_warning=warnings.append))
    assert any("ended with ValueError" in warning for warning in warnings)

    state_path = policy_path.with_name("lomara-agent")
    assert MARKER in (state_path / "trainer-logs/trainer.log").read_text()
    server_paths = [path for path in cluster.directory.path.rglob("*") if path.is_file()]
    assert any(path.name == "node.log" for path in server_paths)
    for path in [*server_paths, state_path / "egress.jsonl", policy_path.with_name("agent.log")]:
        with contextlib.suppress(FileNotFoundError):
            assert MARKER.encode() not in path.read_bytes(), path


def test_restarted_agent_renews_its_certificate_and_works_again(cluster, client, tmp_path):
    policy_path = write_policy(tmp_path / "restarted")
    state_path = policy_path.with_name("lomara-agent")
    submit_task(client, "hanging", config={"mode": "hang"}, compute_units=2)
    with run_agent(policy_path, create_token(client)) as agent:
        wait_until((state_path / "tasks/hanging/child").exists)
        agent.kill()
    client.cancel_task("hanging")
    credentials = Credentials(state_path / "identity")
    expiring = Authority.load(cluster.directory.client_authority_path).issue_certificate(
        credentials.load_identity(),
        load_private_key(credentials.key_path).public_key(),
        timedelta(days=2),
    )
    credentials.save_certificate(encode_certificate(expiring))

    with run_agent(policy_path):
        wait_until(lambda: load_certificate(credentials.certificate_path) != expiring)
        submit_task(client, "after-restart", compute_units=2)
        assert wait_for_end(client, "after-restart") == [1]

    renewed = load_certificate(credentials.certificate_path)
    assert renewed.not_valid_after_utc > expiring.not_valid_after_utc + timedelta(days=30)


def test_agent_without_a_valid_token_exits_with_the_cause(client, tmp_path):
    policy_path = write_policy(tmp_path / "unenrolled")
    token = client.admin.create_site_token("closed-site").token
    client.admin.delete_site_tokens("closed-site")

    with run_agent(policy_path, token) as agent:
        assert agent.wait(TIMEOUT_SECONDS) == 1

    assert "token" in policy_path.with_name("agent.log").read_text()


def test_agent_names_a_revocation_and_a_wrong_authority(client, tmp_path):
    policy_path = write_policy(tmp_path / "revoked")
    log_path = policy_path.with_name("agent.log")
    with run_agent(policy_path, create_token(client)):
        wait_until(lambda: '"connected"' in log_path.read_text())
        client.admin.set_revocation("box", "revoked")
        wait_until(lambda: re.search(r"disconnected: [^\"]*revoked", log_path.read_text()))

    credentials = Credentials(policy_path.with_name("lomara-agent") / "identity")
    other_authority = Authority.create(NODE_AUTHORITY_NAME, "other-cluster")
    credentials.authority_path.write_text(encode_certificate(other_authority.certificate))
    with run_agent(policy_path) as agent:
        assert agent.wait(TIMEOUT_SECONDS) == 1
    assert "was not issued by the cluster" in log_path.read_text()


def test_agent_saves_the_current_coordinators(cluster, client, tmp_path):
    policy_path = write_policy(tmp_path / "outdated")
    directory = policy_path.with_name("lomara-agent") / "identity"
    with run_agent(policy_path, create_token(client)):
        wait_until((directory / "profile.toml").exists)
    expected = cluster.directory.load_config().coordinator_addresses
    dataclasses.replace(load_profile(directory), coordinators=expected[:1]).save()

    with run_agent(policy_path):
        wait_until(lambda: load_profile(directory).coordinators == expected)


def test_agent_works_through_an_http_proxy(client, tmp_path):
    with run_proxy() as proxy:
        # A smaller model would travel on the control connection.
        submit_task(client, "proxied", MODEL | {"large": np.zeros(200_000, np.float32)})
        with run_agent(write_policy(tmp_path / "proxied", proxy=proxy.url), create_token(client)):
            assert wait_for_end(client, "proxied") == [1]

    coordinators = set(client.profile.coordinators)
    control_addresses = {worker.control_address for worker in client.get_status().workers}
    assert proxy.targets & coordinators
    assert proxy.targets & control_addresses
    assert proxy.targets - coordinators - control_addresses  # A bulk port.
