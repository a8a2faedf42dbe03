"""From a bundle and its approval to a changed learning rate and a pinned private version.

One script plays the researcher and the site's administrator, each with a profile of that role.
"""

import sys
import tempfile
import tomllib
from pathlib import Path

import msgspec
import torch
from prepare_site import ENCODER_NAME, create_messages

from lomara.client import Client, TaskSpec

EXAMPLE = Path(__file__).parent
sys.path.insert(0, str(EXAMPLE / "code"))
from trainer import embed_texts  # noqa: E402


def create_user(directory: str, name: str, role: str, scope: str) -> Client:
    with Client() as operator:
        operator.admin.create_user(name, role, Path(directory, name), scope)
    return Client(Path(directory, name))


def measure_accuracy(weight: torch.Tensor) -> float:
    texts, labels = zip(*create_messages(seed=1000, count=200), strict=True)
    predictions = embed_texts(ENCODER_NAME, list(texts)) @ weight > 0
    return (predictions == torch.tensor(labels)).float().mean().item()


# Version 0 is the pretrained model's zero-shot classifier.
urgent, routine = embed_texts(ENCODER_NAME, ["urgent", "routine"])
print(f"version 0, test accuracy: {measure_accuracy(urgent - routine):.3f}")

with (
    tempfile.TemporaryDirectory() as directory,
    create_user(directory, "example-researcher", "member", "examples") as researcher,
    create_user(directory, "example-administrator", "site_admin", "example-hospital") as admin,
):
    digest = researcher.bundles.push_bundle(EXAMPLE / "code").digest
    table = tomllib.loads((EXAMPLE / "task.toml").read_text()) | {"bundle": digest}
    researcher.submit_task(msgspec.convert(table, TaskSpec), {"weight": urgent - routine})
    researcher.update_task("triage", {"config": {"learning_rate": 0.5}}, from_version=3)

    # No box has fetched anything yet. A real administrator now reads these files.
    print(f"bundle {digest} has {list(admin.bundles.read_files(digest))}")
    admin.get_site().approve_bundle(digest)

    for version in researcher.watch_task("triage"):
        print(f"version {version.number}: epsilon {version.epsilon:.2f}")
    pinned = researcher.pin_version("triage")
    weight = researcher.pull_model("triage", pinned.number).to_state_dict()["weight"]
    print(f"pinned version {pinned.number}, test accuracy: {measure_accuracy(weight):.3f}")

    for task in admin.get_site().list_tasks():
        if task.spec.bundle == digest and task.status != "deleted":
            print(f"the site sent {task.update_count} updates with {task.spec.config}")
