"""The selection of the boxes that evaluate a task's versions."""

import pytest
from support.evaluations import grant_evaluation, list_pending, send_release
from support.panels import PanelScenario

from lomara.core.evaluations import panels
from lomara.core.evaluations.panels import count_panel_boxes
from lomara.protocol import link
from lomara.protocol.box import Evaluation


def create_names(**box_counts):
    return " ".join(f"{site}{x}" for site, count in box_counts.items() for x in range(count))


def get_sites(panel):
    return "".join(name[0] for name in panel)


@pytest.mark.parametrize(
    ("box_count", "expected"), [(3, "abc"), (7, "aaaabbc"), (20, "aaaaaaaabbbbc")]
)
def test_panel_has_every_site_and_then_follows_their_sizes(box_count, expected):
    scenario = PanelScenario(create_names(a=8, b=4, c=1), evaluation_box_count=box_count)
    assert get_sites(scenario.get_panel()) == expected


def test_same_boxes_of_different_sites_evaluate_every_version():
    scenario = PanelScenario(create_names(a=2, b=2, c=2, d=2), evaluation_box_count=3)
    panel = scenario.get_panel()
    scenario.connect("a2", "e0", "f0")
    scenario.publish_versions(3)
    assert len(set(get_sites(panel))) == 3
    assert scenario.evaluations == [(box, version) for version in range(4) for box in panel]


def test_panel_of_the_first_boxes_admits_later_sites_and_keeps_a_member():
    scenario = PanelScenario("a0 a1 a2", evaluation_box_count=3)
    assert get_sites(scenario.get_panel()) == "aaa"
    scenario.connect("a3", "a4", "b0", "c0")
    panel = scenario.get_panel(seconds=1)
    assert get_sites(panel) == "abc" and panel[0] in ("a0", "a1", "a2")


@pytest.mark.parametrize("fault", ["offline", "failing", "no_dataset", "slow_link"])
def test_member_is_replaced_within_its_site(fault):
    scenario = PanelScenario(create_names(a=3, b=3, c=3, d=3), evaluation_box_count=2)
    member, other = scenario.get_panel()
    if fault == "offline":
        scenario.disconnect(member)
    elif fault == "failing":
        scenario.failing_boxes.add(member)
    elif fault == "no_dataset":
        scenario.connect(member, datasets=("other",))
    else:
        scenario.connect(member, downlink_mbps=1e-6)
    scenario.publish_versions(1)

    panel = scenario.get_panel()
    assert member not in panel and other in panel
    assert get_sites(panel) == get_sites([member, other])
    assert scenario.task.versions[-1].evaluation_count == 2


def test_member_that_reconnects_at_once_is_not_replaced():
    scenario = PanelScenario("a0 a1 a2", evaluation_box_count=1)
    panel = scenario.get_panel()
    scenario.disconnect(*panel)
    assert scenario.get_panel(seconds=20) == panel


@pytest.mark.parametrize("rules", [{"is_paused": True}, {"withdrawals": ("tenant/task",)}])
def test_other_sites_replace_an_unavailable_site_until_it_returns(rules):
    scenario = PanelScenario(create_names(a=3, b=3), evaluation_box_count=2)
    scenario.set_rules("b", **rules)
    assert get_sites(scenario.get_panel()) == "aa"
    scenario.set_rules("b")
    assert get_sites(scenario.get_panel()) == "ab"


def test_member_whose_result_lacks_best_metric_is_replaced():
    scenario = PanelScenario("a0 a1", evaluation_box_count=1)
    (member,) = scenario.get_panel()
    lease = grant_evaluation(scenario, member)
    scenario.report(link.BoxSent(Evaluation(lease, 10, {"task": {"accuracy": 0.5}})))
    send_release(scenario, lease, "evaluated")
    scenario.publish_versions(1)
    assert member not in scenario.get_panel()
    assert (scenario.get_best(), scenario.task.error_counts) == (1, {"evaluate.no_metric": 1})


def test_site_with_min_sum_size_provides_that_many_boxes_or_none():
    scenario = PanelScenario("a0 a1", evaluation_box_count=4)
    scenario.state.gateway_sites |= {"b": 3, "c": 3}
    scenario.connect(*create_names(b=5, c=2).split())
    assert get_sites(scenario.get_panel()) == "abbb"


@pytest.mark.parametrize(("box_count", "expected_overlap"), [(6, 0), (4, 2)])
def test_members_of_a_site_with_min_sum_size_are_replaced_together(box_count, expected_overlap):
    scenario = PanelScenario("", evaluation_box_count=3)
    scenario.state.gateway_sites["a"] = 3
    scenario.connect(*create_names(a=box_count).split())
    previous = scenario.get_panel()
    scenario.disconnect(previous[0])
    panel = scenario.get_panel()
    assert (len(panel), len(set(panel) & set(previous))) == (3, expected_overlap)


def test_task_that_only_evaluates_requests_only_the_results_that_it_lacks():
    scenario = PanelScenario(create_names(a=3, b=3), evaluation_box_count=2, max_versions=0)
    finished, other = scenario.get_panel()
    scenario.evaluate_version(finished, 0)
    scenario.disconnect(finished)
    scenario.advance(61)
    assert list_pending(scenario) == {other: [0]}


def test_complete_panel_reads_the_fleet_rarely(monkeypatch):
    scenario = PanelScenario("a0 a1", evaluation_box_count=1)
    scenario.get_panel()
    select_members, times = panels.select_members, []

    def record_selection(state, *arguments):
        times.append(state.time)
        return select_members(state, *arguments)

    monkeypatch.setattr(panels, "select_members", record_selection)
    for _ in range(30):
        scenario.advance(1)
    assert len(times) == 3


def test_site_with_min_sum_size_adds_no_box_for_a_paused_site():
    """Two means that differ by one box would approximate that box's values."""
    scenario = PanelScenario("b0", evaluation_box_count=3)
    scenario.state.gateway_sites["a"] = 2
    scenario.connect("a0", "a1", "a2")
    panel = scenario.get_panel()
    scenario.set_rules("b", is_paused=True)
    assert scenario.get_panel() == panel[:2]
    scenario.set_rules("b", withdrawals=("tenant/task",))
    assert scenario.get_panel() == ["a0", "a1", "a2"]


def test_site_with_min_sum_size_gives_up_no_single_box_to_a_later_site():
    scenario = PanelScenario("", evaluation_box_count=3)
    scenario.state.gateway_sites["a"] = 2
    scenario.connect("a0", "a1", "a2")
    assert get_sites(scenario.get_panel()) == "aaa"
    scenario.connect("b0")
    assert get_sites(scenario.get_panel()) == "aaab"

    state, task = scenario.state, scenario.task
    mean = [Evaluation(f"a{index}:1", 10, {"task": {"loss": 1.0}}) for index in range(3)]
    results = panels.create_results(state, task, task.versions[0], mean)
    panels.add_results(state, task, task.versions[0], results)
    assert panels.list_missing_boxes(state, task, task.versions[0]) == ["b0"]


def test_task_that_only_evaluates_counts_the_boxes_that_have_finished():
    scenario = PanelScenario("a0 a1 b0", max_versions=0, evaluation_box_count=3)
    scenario.busy_boxes = {"a1"}
    scenario.run_evaluations()

    assert count_panel_boxes(scenario.state, scenario.task) == {"a": 2, "b": 1}
