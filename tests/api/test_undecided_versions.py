"""What a researcher is told while later evaluations may change the best version."""

from unittest.mock import Mock

import pytest
from support.panels import PanelScenario

from lomara.client import Client
from lomara.core.commands import ChangeTask
from lomara.core.evaluations.pending import list_undecided_numbers


def test_versions_are_undecided_until_they_are_evaluated():
    scenario = PanelScenario("a0 b0", evaluation_box_count=2)
    scenario.run_evaluations()
    for _ in range(3):
        scenario.publish_round({"a0": 1.0})
    scenario.apply(ChangeTask("task", "cancel"))
    assert scenario.get_best() == 0
    assert list_undecided_numbers(scenario.state, scenario.task) == [1, 2, 3]

    scenario.apply(ChangeTask("task", "resume"))
    scenario.run_evaluations()
    assert scenario.get_best() == 3
    assert list_undecided_numbers(scenario.state, scenario.task) == []


@pytest.mark.parametrize(
    ("version", "numbers", "is_expected"),
    [("best", [2, 3], True), ("best", [], False), ("latest", [2, 3], False)],
)
def test_pull_of_a_provisional_best_version_warns(caplog, version, numbers, is_expected):
    client = Mock()
    client._get_root_task.return_value.undecided_versions = numbers
    client._get_root_task.return_value.list_ranking_warnings.return_value = []
    Client.pull_model(client, "task", version)

    assert ("versions [2, 3] may be better" in caplog.text) == is_expected
