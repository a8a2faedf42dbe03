"""Bundles from push to published version, with real agents and sandboxes on a real cluster."""

import json
import shutil
import socket
import textwrap

import psutil
import pytest
from support import scripted_worker
from support.hospitals import MODEL, open_hospital
from support.policies import write_policy
from support.sites import compute_source_digest, has_exited, run_lease, run_site
from support.waiting import wait_until

from lomara.deployment.backup import create_backup
from lomara.protocol.box import Revoke, SetSlices
from lomara.protocol.bundles import compute_bundle_digest
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import serialize_tensors
from lomara.runtime.files import write_directory_atomically
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore

pytestmark = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")

TRAINER = """
import json, os, socket, time
from pathlib import Path
from lomara.trainer import TrainResult
def train(model, context):
{body}
    return TrainResult({{"weight": model["weight"] + 3}}, 5)
"""
# Records what it can reach of the files and the listener that the test has set up.
PROBE = """
def is_permitted(function, *arguments):
    try:
        return bool(function(*arguments))
    except OSError:
        return False
paths = json.loads(context.config["paths"])
reached = {name: is_permitted(Path(path).read_bytes) for name, path in paths.items()}
reached["dataset"] = is_permitted((context.data_path / "samples.txt").read_bytes)
reached["dataset_write"] = is_permitted((context.data_path / "new.txt").write_text, "x")
reached["code_write"] = is_permitted(Path(__file__).write_text, "x")
reached["listener"] = is_permitted(socket.create_connection, ("127.0.0.1", context.config["port"]))
reached["environment"] = "SITE_SECRET" in os.environ
names = sorted(name for name, is_reached in reached.items() if is_reached)
(context.state_directory / "reached").write_text(" ".join(names))
"""


@pytest.fixture
def hospital(cluster, tmp_path):
    with open_hospital(cluster, tmp_path) as value:
        yield value


def write_code(hospital, body=""):
    directory = hospital.directory / "code"
    directory.mkdir(exist_ok=True)
    source = TRAINER.format(body=textwrap.indent(body, "    "))
    (directory / "trainer.py").write_text(source)
    return directory


def push_approved_bundle(hospital, body):
    digest = hospital.researcher.bundles.push_bundle(write_code(hospital, body)).digest
    hospital.site.approve_bundle(digest)
    return digest


@pytest.mark.slow
def test_bundle_runs_only_after_its_approval(hospital, tmp_path):
    hospital.start_box("opted-in", trainers={}, bundles={})
    hospital.start_box("opted-out")
    hospital.start_box("restricted", bundles={"digests": ["0" * 64]})
    code = write_code(hospital, "# \u202e")
    digest = hospital.run_command("researcher", "bundle", "push", code).strip()
    warnings = hospital.submit_task("shipped", bundle=digest, max_versions=2, encoding="int8")

    assert "approv" in " ".join(warnings)
    assert "needs approval" in hospital.run_command("administrator", "site", "tasks")
    assert "# \\u202e" in hospital.run_command("administrator", "bundle", "show", digest)
    hospital.run_command("administrator", "bundle", "pull", digest, tmp_path / "review")
    assert (tmp_path / "review/trainer.py").read_text() == (code / "trainer.py").read_text()
    assert not list(tmp_path.glob("*/lomara-agent/bundles/*"))
    assert hospital.researcher.get_task("shipped").acknowledged_count == 0

    hospital.run_command("administrator", "bundle", "approve", digest)
    hospital.wait_for_task("shipped")

    assert hospital.researcher.pull_model("shipped").to_numpy()["weight"][0] == pytest.approx(6)
    (update,) = hospital.researcher.get_manifest("shipped").updates
    assert (update.lease.partition(":")[0], update.bundle) == ("opted-in", digest)
    entries = hospital.read_egress_log("opted-in")
    assert [entry["bundle"] for entry in entries if entry["message"] == "update"] == [digest] * 2
    assert [x.parts[-4] for x in tmp_path.glob("*/lomara-agent/bundles/*")] == ["opted-in"]
    assert hospital.name in hospital.run_command("researcher", "bundle", "list")

    hospital.researcher.delete_task("shipped")
    error = hospital.run_command("researcher", "bundle", "delete", digest, expected_status=1)
    assert "kept for that site's record" in error
    state = create_backup(hospital.operator, tmp_path / "backup")
    archive = BlobStore(tmp_path / "backup" / BLOB_DIRECTORY_NAME).read(
        state.bundles[digest].blob_id
    )
    assert compute_bundle_digest(bytes(archive)) == digest
    assert digest in state.site_rules[hospital.name].approvals


@pytest.mark.slow
def test_bundle_sees_only_what_the_site_allows(hospital, tmp_path, monkeypatch):
    """The dataset's directory contains the policy, the agent's state and another dataset."""
    monkeypatch.setenv("SITE_SECRET", "x")
    box = tmp_path / "probed"
    paths = {
        "policy": box / "policy.toml",
        "key": box / "lomara-agent/identity/identity.key",
        "other_dataset": box / "other/samples.txt",
        "other_task": box / "lomara-agent/tasks/other/file",
        "shared": tmp_path / "shared/file",
    }
    for name in ("other_dataset", "other_task", "shared"):
        paths[name].parent.mkdir(parents=True)
        paths[name].write_text("x")
    (tmp_path / "link").symlink_to(box)
    keys = {"datasets": {"data": {"path": "../link"}, "other": {"path": "other"}}}
    hospital.start_box("probed", bundles={}, **keys)
    digest = push_approved_bundle(hospital, PROBE)

    def run_probe(task):
        config = {"paths": json.dumps(paths, default=str), "port": listener.getsockname()[1]}
        hospital.submit_task(task, bundle=digest, config=config)
        hospital.wait_for_task(task)
        return (box / f"lomara-agent/tasks/{task}/bundle/reached").read_text()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert all(path.read_bytes() for path in paths.values())
        assert run_probe("confined") == "dataset"

        hospital.write_policy(
            "probed", bundles={"network": True, "read_paths": ["../shared"]}, **keys
        )
        wait_until(lambda: "the policy changed" in (box / "agent.log").read_text())
        assert run_probe("widened") == "dataset listener shared"


@pytest.mark.slow
@pytest.mark.parametrize("statement", ["os.symlink(__file__, path)", "os.mkfifo(path)"])
def test_agent_reads_no_link_or_pipe_from_the_sandbox(hospital, statement):
    body = f"""
import lomara.agent.training.execution as execution
write_update = execution.write_update
def plant_file(request, *arguments):
    digest = write_update(request, *arguments)
    os.unlink(path := os.path.join(request.lease_directory, "residual.safetensors"))
    {statement}
    return digest
execution.write_update = plant_file
"""
    name = "planted-" + statement[3:9]
    hospital.start_box(name, bundles={})
    hospital.submit_task(name, bundle=push_approved_bundle(hospital, body), encoding="int8")

    wait_until(lambda: hospital.researcher.get_task(name).error_counts.get("invalid_result"))


@pytest.mark.slow
def test_revoked_approval_stops_the_running_bundle(hospital):
    hospital.start_box("stopped", bundles={})
    digest = push_approved_bundle(hospital, "print('started'); time.sleep(600)")
    hospital.submit_task("endless", bundle=digest)
    state = hospital.directory / "stopped/lomara-agent"
    wait_until(lambda: any("started" in x.read_text() for x in state.glob("trainer-logs/bundle*")))

    hospital.run_command("administrator", "bundle", "revoke", digest)

    wait_until(lambda: not any((state / "sandboxes").iterdir()))
    detail = hospital.researcher.get_task("endless")
    assert (detail.running_count, detail.error_counts) == (0, {"revoked": 1})


@pytest.mark.slow
def test_task_needs_a_bundle_of_its_own_tenant(hospital):
    code = write_code(hospital, "# Of another tenant.")
    digest = hospital.operator.bundles.push_bundle(code, "other").digest

    with pytest.raises(LomaraError, match="tenant 'lab' has no bundle"):
        hospital.submit_task("borrowed", bundle=digest)
    assert digest not in [bundle.digest for bundle in hospital.researcher.bundles.list_bundles()]

    hospital.site.approve_bundle(digest)
    hospital.operator.bundles.delete_bundle(digest, "other")
    assert hospital.site.get_rules().approvals == {}


@pytest.mark.slow
def test_changed_bundle_needs_its_own_approval(hospital):
    hospital.start_box("changed", bundles={})
    first = push_approved_bundle(hospital, "")
    second = hospital.researcher.bundles.push_bundle(write_code(hospital, "# Fixed.")).digest
    hospital.submit_task("fixed", bundle=first)
    hospital.wait_for_task("fixed")
    hospital.researcher.update_task("fixed", {"bundle": second, "max_versions": 2})

    tasks = [(x.status, x.needs_approval, x.lease_count) for x in hospital.site.list_tasks()]
    assert tasks == [("replaced", False, 1), ("running", True, 0)]
    hospital.site.approve_bundle(second)
    hospital.wait_for_task("fixed")
    manifests = [hospital.researcher.get_manifest("fixed", number) for number in (1, 2)]
    assert [manifest.updates[0].bundle for manifest in manifests] == [first, second]


@pytest.mark.slow
async def test_sandbox_is_suspended_and_killed_whole(worker, tmp_path):
    worker.model = bytes(serialize_tensors(MODEL))
    body = "    os.fork() or os.setsid(); print('started'); time.sleep(600)"
    digest, state = compute_source_digest(TRAINER.format(body=body)), tmp_path / "lomara-agent"
    write_directory_atomically(
        state / "bundles" / digest, {"trainer.py": TRAINER.format(body=body).encode()}
    )
    log_path = state / f"trainer-logs/bundle-{digest[:12]}-data.log"
    async with run_site(worker, write_policy(tmp_path, trainers={}, bundles={})):
        known_processes = set(psutil.Process().children(recursive=True))
        await worker.send_grant("box:1", trainer=f"bundle:{digest}")
        await scripted_worker.wait_until(
            lambda: log_path.exists() and log_path.read_text().count("started") == 2
        )
        children = set(psutil.Process().children(recursive=True)) - known_processes
        trainers = [child for child in children if child.name().startswith("python")]
        assert len(trainers) == 2

        await worker.send_message(SetSlices({"box:1": 0.0}))
        await scripted_worker.wait_until(lambda: {x.status() for x in trainers} == {"stopped"})
        await worker.send_message(Revoke("box:1"))
        await scripted_worker.wait_until(lambda: all(has_exited(x.pid) for x in children))


@pytest.mark.parametrize("keys", [{}, {"bundles": {"digests": ["a" * 63 + "b"]}}])
async def test_box_refuses_a_bundle_that_its_policy_excludes(worker, tmp_path, keys):
    async with run_site(worker, write_policy(tmp_path, **keys)):
        release = await run_lease(worker, "box:1", trainer="bundle:" + "a" * 64)

    assert release.outcome == "refused"


async def test_box_without_a_sandbox_offers_no_bundles(worker, tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("PATH", str(tmp_path))
    async with run_site(worker, write_policy(tmp_path, bundles={})) as hello:
        assert (hello.capacity.bundles, hello.capacity.trainers) == ((), ("trainer",))

    assert "bubblewrap" in caplog.text
