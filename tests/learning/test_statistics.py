"""Datasets and summed arrays on real agents, under each site's policy."""

import contextlib
import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import tomli_w
from sklearn.metrics import roc_auc_score
from support import statistics_trainer
from support.agents import run_agent
from support.commands import run_lomara
from support.policies import write_policy
from support.statistics_trainer import create_cohort
from support.waiting import wait_until

from lomara.client import Client, LomaraError, TaskSpec
from lomara.metrics import compute_auroc, compute_moments

pytestmark = pytest.mark.slow

SHAPES = {"age": [3], "scores": [2, 2000]}
# The site, the sample count and the policy's keys of each box.
BOXES = {
    "north-0": ("north", 200, {"arrays": {"shapes": SHAPES}}),
    "north-1": ("north", 50, {"arrays": {"shapes": SHAPES}}),
    "small-0": ("small", 19, {"arrays": {"shapes": SHAPES, "min_count": 20}}),
    "strict-0": (
        "strict",
        90,
        {"arrays": {"shapes": {"age": [3], "scores": [2, 10]}}, "bundles": {"sandbox": False}},
    ),
}
KEYS = {"tenant": "lab", "dataset": "data", "train_seconds": 1, "round_seconds": 30}
KEYS |= {"min_updates": 1, "max_versions": 0, "evaluation_box_count": 4, "arrays": SHAPES}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("boxes")


@pytest.fixture(scope="module")
def client(cluster, directory):
    """A member of tenant `lab`."""
    with cluster.create_client() as operator, contextlib.ExitStack() as stack:
        for name, (site, count, keys) in BOXES.items():
            path = write_policy(
                directory / name,
                "statistics_trainer",
                {"sample_count": count},
                tenants=["lab"],
                **keys,
            )
            stack.enter_context(run_agent(path, operator.admin.create_site_token(site).token))
        wait_until(lambda: operator.get_status().online_box_count == len(BOXES))
        operator.admin.create_user("researcher", "member", directory / "researcher", "lab")
        operator.admin.create_user("stranger", "member", directory / "stranger", "other")
        operator.admin.create_user("officer", "site_admin", directory / "officer", "strict")
        yield stack.enter_context(Client(directory / "researcher"))


def concatenate_cohorts(*counts):
    return map(np.concatenate, zip(*map(create_cohort, counts), strict=True))


def test_datasets_are_those_that_the_tenant_may_use(client, directory):
    offers = [
        (x.site, x.box_count, x.available_count, x.min_array_count) for x in client.list_datasets()
    ]

    assert offers == [("north", 2, 2, 10), ("small", 1, 1, 20), ("strict", 1, 1, 10)]
    assert (
        "age[3] scores[2,10]"
        in run_lomara("datasets", "--profile", directory / "researcher").stdout
    )
    with Client(directory / "stranger") as stranger:
        assert stranger.list_datasets() == []
        with pytest.raises(LomaraError, match="only tasks of tenant 'other'"):
            stranger.list_datasets("lab")


def test_only_approved_arrays_of_enough_samples_leave_a_box(client, directory):
    path, profile = directory / "cohort.toml", ("--profile", directory / "researcher")
    keys = {"name": "cohort", "trainer": "trainer", "scalars": ["dice"]}
    path.write_text(tomli_w.dumps(KEYS | keys))

    submission = run_lomara("task", "submit", path, *profile)

    assert "'scores' of shape [2, 2000] is withheld by the policy of strict\n" in submission.stderr
    assert "'dice' is withheld by the policy of north, small, strict" in submission.stderr
    assert client.wait_for_task("cohort", timeout_seconds=60).error_counts == {}
    warnings = []
    arrays = client.get_arrays("cohort", on_warning=warnings.append)
    ages, _, _ = concatenate_cohorts(200, 50, 90)
    assert compute_moments(arrays["age"]).standard_deviation == pytest.approx(ages.std(ddof=1))
    assert arrays.sample_counts == {"age": 340, "scores": 250}
    assert compute_moments(arrays.sites["strict"]["age"]).count == 90
    assert "lacks 2 of 4 boxes, at small, strict" in warnings[1]
    _, labels, scores = concatenate_cohorts(200, 50)
    auroc = json.loads(
        run_lomara("task", "arrays", "cohort", "--auroc", "scores", "--json", *profile).stdout
    )
    assert auroc["(all)"]["value"] == pytest.approx(roc_auc_score(labels, scores), abs=1e-3)
    assert "age     strict  1      90" in run_lomara("task", "arrays", "cohort", *profile).stdout
    for name, expected in (("small-0", set()), ("strict-0", {"age"})):
        lines = (directory / name / "lomara-agent/egress.jsonl").read_text().splitlines()
        sent = [json.loads(line).get("content", {}) for line in lines]
        assert [set(x["arrays"]) for x in sent if x.get("type") == "evaluation"] == [expected]


def test_approval_of_a_bundle_covers_its_arrays(client, directory, tmp_path):
    shutil.copy(Path(statistics_trainer.__file__), tmp_path / "cohort.py")
    (tmp_path / "bundle.toml").write_text(tomli_w.dumps({"arrays": SHAPES}))
    digest = client.bundles.push_bundle(tmp_path, entry="cohort").digest
    approval = run_lomara("bundle", "approve", digest, "--profile", directory / "officer")
    assert "may now send the arrays age[3] scores[2,2000]" in approval.stdout
    keys = {"name": "bundled", "bundle": digest, "evaluation_box_count": 1}

    assert client.submit_task(TaskSpec(**KEYS | keys)).warnings == []

    client.wait_for_task("bundled", timeout_seconds=60)
    assert (
        compute_auroc(client.get_arrays("bundled")["scores"]).positive_count
        == create_cohort(90)[1].sum()
    )


@pytest.mark.parametrize(
    ("error_type", "keys"),
    [
        ("array_shape", {"arrays": {"age": [3, 1]}}),
        ("array_values", {"config": {"is_infinite": True}}),
    ],
)
def test_wrong_array_fails_with_advice(client, error_type, keys):
    client.submit_task(TaskSpec(**KEYS | keys, name=error_type, trainer="trainer"))

    wait_until(lambda: f"evaluate.{error_type}" in client.get_task(error_type).error_advice)

    client.cancel_task(error_type)
    with pytest.raises(KeyError, match="none of 0 evaluations has array 'age'"):
        client.get_arrays(error_type)["age"]


def test_trial_sums_the_arrays_without_a_model(tmp_path):
    (path := tmp_path / "task.toml").write_text(tomli_w.dumps(KEYS | {"name": "cohort"}))
    code = "--code", Path(statistics_trainer.__file__).parent, "--entry", "statistics_trainer"

    result = run_lomara("try", path, *code, "--option", "sample_count=7", "--data", path, path)

    assert "scores:  4000 values that sum to 14" in result.stdout
    for text in ("would withhold age, scores", "evaluated 7 samples", "withheld array 'patients'"):
        assert text in result.stderr
