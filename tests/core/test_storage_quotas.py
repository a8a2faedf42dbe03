"""A tenant's quota refuses whatever would let it keep more, and nothing else."""

import pytest
from support.commands import run_lomara
from support.hospitals import open_hospital
from support.scenario import FAMILY, Scenario

from lomara.cli.quota import parse_size
from lomara.core import commands
from lomara.core.tasks.storage_quotas import compute_reserved_bytes
from lomara.protocol.errors import LomaraError

MODEL_BYTES = 100  # Of each blob of a Scenario.


def create_scenario(model_count, **keys):
    scenario = Scenario()
    scenario.apply(commands.SetStorageQuota("tenant", model_count * MODEL_BYTES))
    scenario.submit(**keys)
    return scenario


def expect_refusal():
    return pytest.raises(LomaraError, match=r"tenant 'tenant' has reserved .* of its storage quota")


def test_submission_reserves_the_versions_that_it_will_retain():
    scenario = create_scenario(10, retain_versions=6)
    with expect_refusal():
        scenario.submit("second", retain_versions=5)
    scenario.submit("second", retain_versions=5, max_versions=3)
    scenario.submit("foreign", tenant="other", retain_versions=1000)
    with expect_refusal():
        scenario.apply(commands.AddBundle("tenant", "0" * 64, scenario.create_blob(), 1, "entry"))
    assert compute_reserved_bytes(scenario.state)["tenant"] == 10 * MODEL_BYTES


@pytest.mark.parametrize(
    "command",
    [
        commands.UpdateTask("task", {"retain_versions": 4}, None),
        commands.UpdateTask("task", {"retain_versions": 4}, 9),
        commands.UpdateTask("task", {"optimizer": {"name": "fedadam"}}, None),
        commands.PinVersion("task", 0, True),
    ],
)
def test_change_beyond_the_quota_needs_a_higher_one(command):
    scenario = create_scenario(3, retain_versions=3)
    with expect_refusal():
        scenario.apply(command)
    scenario.apply(commands.SetStorageQuota("tenant", None))
    scenario.apply(command)


def test_shared_change_counts_every_member():
    scenario = create_scenario(7, max_versions=1, **FAMILY)
    scenario.submit("second", max_versions=1, **FAMILY)
    with expect_refusal():
        scenario.apply(commands.UpdateTask("task", {"max_versions": 3}, None))
    scenario.apply(commands.UpdateTask("task", {"max_versions": 2}, None))


def test_ended_task_counts_only_its_models_until_it_resumes():
    scenario = create_scenario(6, retain_versions=5)
    scenario.apply(commands.ChangeTask("task", "cancel"))
    scenario.submit("second", retain_versions=5)
    with expect_refusal():
        scenario.apply(commands.ChangeTask("task", "resume"))


def test_lower_quota_stops_no_round_and_no_reduction():
    scenario = create_scenario(5, retain_versions=5)
    scenario.apply(commands.SetStorageQuota("tenant", 0))
    scenario.upload(lease := scenario.grant("a"))
    assert scenario.publish() == [lease]
    scenario.apply(commands.UpdateTask("task", {"retain_versions": 2}, None))


def test_size_needs_a_unit():
    assert [parse_size(x) for x in ("1.5 gb", "2GiB", "None")] == [1_500_000_000, 2**31, None]
    for text in ("500", "1,5GB", "-1GB", "5 G"):
        with pytest.raises(LomaraError, match="such as 500GB"):
            parse_size(text)


@pytest.mark.slow
def test_operator_sets_a_quota_that_a_member_sees(cluster, tmp_path):
    with open_hospital(cluster, tmp_path) as hospital:
        profile = ("--profile", cluster.directory.operator_directory)
        assert "closest is 'lab'" in run_lomara("quota", "set", "labs", "1GB", *profile).stderr
        assert run_lomara("quota", "set", "lab", "0.001MB", *profile).returncode == 0
        hospital.submit_task("small")
        with pytest.raises(LomaraError, match=r"storage quota of 0\.001 MB"):
            hospital.submit_task("large", max_versions=100, retain_versions=100)

        (quota,) = hospital.researcher.admin.list_quotas()
        assert quota.reserved_bytes == 2 * hospital.researcher.get_version("small").size
        assert "lab" in hospital.run_command("researcher", "quota", "list")
