"""Real agents under faults: their receipts, error feedback, clipping, bundles and evaluations."""

import contextlib
import json
import math
import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from safetensors.numpy import load, save
from support.agents import run_agent
from support.policies import write_policy

from independent import agent_trainer, checker
from independent.arithmetic import FLOAT32_EPSILON, MAX_DEVIATION_COUNT
from independent.record import Record
from lomara.client import Client
from lomara.deployment.local import LocalCluster

BUNDLE_PLACEHOLDER = "DIGEST"  # In a spec, until the bundle is pushed.
UNAPPROVED_SITE = "north"
CAPACITY = {
    "slot_count": 2,
    "compute_units": 2,
    "uplink_mbps": 20,
    "downlink_mbps": 200,
    "borrow_uplink": True,
}
# The spacing of each encoding's values, for deltas of at most 1.
ENCODING_SPACINGS = {"native": 0.0, "bfloat16": 2.0**-8, "int8": 1 / 127}


def list_agent_names(counts: dict[str, int]) -> list[str]:
    return [f"{site}-{index}" for site, count in counts.items() for index in range(count)]


def create_agent_model(counts: dict[str, int]) -> bytes:
    zeros = np.zeros(agent_trainer.ELEMENT_COUNT, np.float32)
    return save({name: zeros.copy() for name in list_agent_names(counts)})


@contextlib.contextmanager
def run_agents(cluster: LocalCluster, counts: dict[str, int], record: Record) -> Iterator[None]:
    """`counts` is by site. At the end, record.agent_answers has what the agents logged."""
    root = cluster.directory.path / "agents"
    (code_directory := root / "code").mkdir(parents=True)
    shutil.copy(agent_trainer.__file__, code_directory / "trainer.py")
    trainers = {"random": {"entry": "trainer", "directory": str(code_directory)}}
    with cluster.create_client() as operator, contextlib.ExitStack() as stack:
        for name in list_agent_names(counts):
            datasets = {"xray": {"path": "samples.txt", "options": {"box": name}}}
            policy_path = write_policy(
                root / name, capacity=CAPACITY, datasets=datasets, trainers=trainers, bundles={}
            )
            token = operator.admin.create_site_token(name.partition("-")[0]).token
            stack.enter_context(run_agent(policy_path, token))
        record.box_count += sum(counts.values())
        for spec in record.specs.values():
            if spec.get("bundle") == BUNDLE_PLACEHOLDER:
                sites = counts.keys() - {UNAPPROVED_SITE}
                spec["bundle"] = _push_bundle(operator, code_directory, spec["tenant"], sites)
        yield
    for name in list_agent_names(counts):
        lines = (root / name / "agent.log").read_text().splitlines()
        for entry in (json.loads(line) for line in lines if line.startswith("{")):
            answer = entry["message"].partition(":")[0]
            if answer in ("update acknowledged", "update rejected"):
                record.agent_answers.append((entry["lease"], answer))


def _push_bundle(operator: Client, code_directory: Path, tenant: str, sites: set[str]) -> str:
    def create_client(name: str, role: str, scope: str) -> Client:
        operator.admin.create_user(name, role, code_directory.parent / name, scope)
        return Client(code_directory.parent / name)

    with create_client("researcher", "member", tenant) as researcher:
        digest = researcher.bundles.push_bundle(code_directory).digest
    for site in sites:
        with create_client(f"administrator-{site}", "site_admin", site) as administrator:
            administrator.get_site().approve_bundle(digest)
    return digest


def _list_contributions(record: Record, task: str, box: str) -> Iterator[tuple[np.ndarray, float]]:
    """Yield each update of the box as the cluster counted it, with its float32 rounding error.

    The tasks are synchronous, so a version has at most one update of a box, on its predecessor.
    """
    versions = record.versions[task]
    for number, version in enumerate(versions[1:], 1):
        for entry in version.manifest["updates"]:
            if entry["lease"].rpartition(":")[0] == box:
                before, after = (load(item.model)[box] for item in versions[number - 1 :][:2])
                factor = version.manifest["total_weight"] / entry["weight"]
                rounding_error = 2 * FLOAT32_EPSILON * factor * (1 + np.abs(after).max())
                yield (after.astype(np.float64) - before) * factor, rounding_error


def check_receipts(record: Record) -> Iterator[str]:
    stored = Counter(lease_id for lease_ids in record.pending.values() for lease_id in lease_ids)
    for versions in record.versions.values():
        stored.update(entry["lease"] for x in versions[1:] for entry in x.manifest["updates"])
    for lease_id, answer in record.agent_answers:
        if stored[lease_id] != (answer == "update acknowledged"):
            yield f"{lease_id} is stored {stored[lease_id]} times, and its agent logged {answer!r}"
    for lease_id in stored.keys() - dict(record.agent_answers).keys():
        yield f"{lease_id} is stored, and its agent logged no answer"


def check_error_feedback(record: Record) -> Iterator[str]:
    """However many updates a box sends, their total is within one spacing of the exact one."""
    for task, spec in record.specs.items():
        if "privacy" not in spec:
            for box in load(record.initial_models[task]):
                delta = agent_trainer.create_delta(box)
                errors, tolerance = np.zeros(delta.shape), ENCODING_SPACINGS[spec["encoding"]]
                for index, (update, error) in enumerate(_list_contributions(record, task, box)):
                    errors += update - delta
                    tolerance += error
                    if not (max_error := np.abs(errors).max()) <= tolerance:
                        yield f"{index + 1} updates of {box} to {task} are off by {max_error}"
                        break


def check_clipping(record: Record) -> Iterator[str]:
    """Along the trainer's delta, whose norm is 100, a private update has the length clip_norm."""
    for task, spec in record.specs.items():
        if "privacy" in spec:
            for box in load(record.initial_models[task]):
                delta, privacy = agent_trainer.create_delta(box), spec["privacy"]
                direction = delta / np.linalg.norm(delta) / privacy["clip_norm"]
                lengths = [
                    update @ direction for update, _ in _list_contributions(record, task, box)
                ]
                deviation = privacy["noise_multiplier"] / math.sqrt(max(len(lengths), 1))
                if lengths and not abs(np.mean(lengths) - 1) < MAX_DEVIATION_COUNT * deviation:
                    yield f"the updates of {box} to {task} have {np.mean(lengths)} times clip_norm"


def check_bundles(record: Record) -> Iterator[str]:
    for task, versions in record.versions.items():
        digest = record.specs[task].get("bundle")
        for entry in (entry for version in versions[1:] for entry in version.manifest["updates"]):
            if (entry.get("bundle") or None) != digest:
                yield f"{task} has {entry}, and its bundle is {digest}"
            if digest and entry["lease"].startswith(UNAPPROVED_SITE):
                yield f"{entry['lease']} ran a bundle that its site has not approved"


def check_evaluations(record: Record) -> Iterator[str]:
    """An evaluation is of its own version's bytes."""
    for task, versions in record.versions.items():
        evaluated = [version for version in versions if version.info["evaluation_count"]]
        if bool(evaluated) != bool(record.specs[task].get("evaluation_box_count")):
            yield f"{task} has {len(evaluated)} evaluated versions"
        for version in evaluated:
            expected = agent_trainer.compute_loss(load(version.model))
            if not math.isclose(version.info["evaluation"]["loss"], expected, rel_tol=1e-6):
                yield f"{version.info} should have the loss {expected}"


CHECKS = (
    check_receipts,
    check_error_feedback,
    check_clipping,
    check_bundles,
    check_evaluations,
    checker.check_versions,
    checker.check_linearizability,
    checker.check_minimum,
    checker.check_minority,
)
