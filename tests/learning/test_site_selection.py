"""Choosing the sites that train and evaluate, on real agents."""

import pytest
from support.commands import run_lomara
from support.three_sites import ZERO_MODEL, create_spec, run_three_sites, wait_for_steps
from support.waiting import wait_until

from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow
STEPS = {"a_step": 1.0, "b_step": 3.0, "c_step": 100.0}


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("boxes")) as operator:
        yield operator


def test_held_out_site_only_evaluates(client):
    keys = {"sites": ("!c",), "evaluation_sites": ("c",), "evaluation_box_count": 1}
    spec = create_spec("held-out", min_updates=1, target_updates="all", config=STEPS, **keys)

    assert client.submit_task(spec, ZERO_MODEL).warnings == []

    assert wait_for_steps(client, "held-out") == pytest.approx([2, 2])
    wait_until(lambda: client.get_version("held-out").evaluation == {"loss": 4.0})
    sites = client.list_site_metrics("held-out")
    assert [site.site for site in sites if site.evaluation] == ["c"]
    assert [site.site for site in sites if site.training] == ["a", "b"]


def test_task_that_only_evaluates_uses_its_evaluation_sites(client):
    keys = {"sites": ("a",), "evaluation_sites": ("b", "c"), "evaluation_box_count": 2}
    client.submit_task(create_spec("external", max_versions=0, **keys), ZERO_MODEL)

    wait_until(lambda: client.get_task("external").status == "finished")
    assert client.get_task("external").panel_site_counts == {"b": 1, "c": 1}


def test_round_waits_for_a_paused_site_until_the_sites_change(client):
    client.get_site("b").pause()
    keys = {"min_updates": 1, "target_updates": 1, "round_seconds": 1, "max_versions": 1}
    spec = create_spec("waiting", sites=("a", "b"), min_sites=2, config=STEPS, **keys)
    client.submit_task(spec, ZERO_MODEL)
    wait_until(lambda: "1 of min_sites=2 sites: a" in client.get_task("waiting").stall)

    profile = client.profile.credentials.directory
    result = run_lomara("task", "update", "waiting", 'sites=["a", "c"]', "--profile", profile)

    assert result.returncode == 0, result.stderr
    assert wait_for_steps(client, "waiting") == pytest.approx([50.5])


def test_misspelt_site_is_refused(client):
    with pytest.raises(LomaraError, match=r"key `sites`: the cluster has no site 'C'.*'c'"):
        client.submit_task(create_spec("misspelt", sites=("!C",)), ZERO_MODEL)
