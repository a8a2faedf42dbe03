"""`sites` and `evaluation_sites` decide which boxes get leases, and min_sites when a round ends."""

import msgspec
import pytest
from support.scenario import Scenario

from lomara.coordinator.api.site_selection import check_site_names, list_site_warnings
from lomara.core import commands
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec

KEYS = {"name": "task", "tenant": "tenant", "dataset": "data", "trainer": "trainer"}
KEYS |= {"train_seconds": 1, "round_seconds": 1, "min_updates": 1}


@pytest.fixture
def scenario():
    """Boxes a, b and c are at `site`."""
    scenario = Scenario()
    for box, scenario.site in {"d": "mercy", "e": "north"}.items():
        scenario.join(box)
    return scenario


def list_trainable_boxes(scenario):
    names = ""
    for name in scenario.state.boxes:
        try:
            scenario.grant(name)
        except LomaraError:
            continue
        names += name
    return names


@pytest.mark.parametrize(
    ("keys", "trainers", "evaluators"),
    [
        ({}, "abcde", "abcde"),
        ({"sites": ("site", "north")}, "abce", "abce"),
        ({"sites": ("!mercy",), "evaluation_sites": ("mercy",)}, "abce", "d"),
        ({"evaluation_sites": ("!site",)}, "abcde", "de"),
    ],
)
def test_only_selected_sites_train_and_evaluate(scenario, keys, trainers, evaluators):
    scenario.submit(evaluation_box_count=5, **keys)

    assert "".join(sorted(scenario.get_job().pending_evaluations)) == evaluators
    assert list_trainable_boxes(scenario) == trainers


def test_box_that_joins_later_is_excluded_too(scenario):
    scenario.submit(sites=("!north",))
    scenario.join("f")

    assert list_trainable_boxes(scenario) == "abcd"


def test_removing_a_site_revokes_only_its_leases(scenario):
    scenario.submit()
    leases = [scenario.grant(box) for box in "ad"]

    scenario.apply(commands.UpdateTask("task", {"sites": ["!mercy"]}, None))

    assert [scenario.store_sum(lease).acknowledged for lease in leases] == [leases[:1], []]


@pytest.mark.parametrize("is_set_later", [False, True])
def test_round_waits_for_min_sites(scenario, is_set_later):
    scenario.submit(min_sites=1 if is_set_later else 2)
    leases = [scenario.grant(box) for box in "abd"]
    scenario.upload(leases[0])
    scenario.upload(leases[1])
    if is_set_later:
        scenario.apply(commands.UpdateTask("task", {"min_sites": 2}, None))
    scenario.advance(61)
    assert scenario.get_job().sealed_round is None

    scenario.upload(leases[2])

    assert [entry.lease for entry in scenario.get_job().sealed_round.entries] == leases


def test_round_without_min_sites_is_aborted(scenario):
    scenario.submit(min_sites=2, abort_seconds=100)
    scenario.upload(scenario.grant("a"))

    scenario.advance(101)

    assert scenario.get_job().abort_count == 1


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"sites": ["a", "!b"]}, "only sites to use, or only sites to exclude"),
        ({"sites": []}, "length >= 1"),
        ({"sites": ["a", "a"], "min_sites": 2}, "at most the 1 of `sites`"),
        ({"evaluation_sites": ["a"]}, "only with an evaluation_box_count"),
        ({"min_sites": 2, "merge_family": "family"}, "expected 1 in a task with merge_family"),
    ],
)
def test_contradictory_keys_are_refused(keys, expected):
    with pytest.raises(msgspec.ValidationError, match=expected):
        msgspec.convert(KEYS | keys, TaskSpec)


def test_misspelt_site_is_refused_with_the_closest_name(scenario):
    with pytest.raises(LomaraError, match=r"no site 'MERCI' \(the closest is 'mercy'\)"):
        check_site_names(scenario.state, TaskSpec(**KEYS, sites=("!MERCI",)))


def test_submission_warns_of_too_few_sites_and_boxes(scenario):
    spec = TaskSpec(**KEYS | {"min_updates": 3}, sites=("!site",), min_sites=3)

    sites_warning, boxes_warning = list_site_warnings(scenario.state, spec)

    assert "min_sites=3 sites, but only 2" in sites_warning
    assert "on 2 boxes" in boxes_warning
