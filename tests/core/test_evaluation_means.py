"""Evaluations at a site with min_sum_size: the state machine, and a gateway's real pooling."""

import random
from itertools import combinations

import pytest
from support.evaluations import Site, get_result, grant_evaluation, list_pending, send_release

from lomara.core import commands
from lomara.core.evaluations.means import MEAN_TIMEOUT_SECONDS
from lomara.core.evaluations.state import MAX_FAILURE_COUNT
from lomara.protocol import link
from lomara.protocol.site_api import SiteRules


def get_boxes(report):
    return {evaluation.lease.partition(":")[0] for evaluation in report.evaluations}


def test_mean_waits_for_every_box_and_caps_each_sample_count():
    site = Site(2, "abc")
    site.submit(max_versions=0, evaluation_box_count=3, max_sample_count=20)
    for box, loss, sample_count in (("a", 1, 10), ("b", 3, 10), ("c", 6, 1000)):
        assert site.released_means == []
        site.hold_evaluation(box, loss, sample_count)
        site.deliver_orders(100)

    [report] = site.released_means
    site.report(report)
    assert [item.scalars for item in report.evaluations] == [{"task": {"loss": 4}}] * 3
    assert (site.task.status, get_result(site.task.versions[0])) == ("finished", (4, 3))


def test_box_trains_while_its_evaluation_is_held():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    site.hold_evaluation("a", 1)
    site.store_sum(*site.hold_updates("ab"))
    site.publish()
    site.hold_evaluation("b", 3, version=0)
    site.deliver_orders()

    assert get_result(site.task.versions[0]) == (2, 2)


def test_restart_of_the_gateway_leases_its_evaluations_again():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    site.hold_evaluation("a", 1)
    site.restart_gateway("ab")
    site.deliver_orders()

    assert list_pending(site) == {"a": [0], "b": [0]}
    assert site.task.error_counts == {}


@pytest.mark.parametrize("offline_seconds", [0, 5, 60])
@pytest.mark.parametrize("step_seconds", [0, 0.3, 1])
def test_task_that_finishes_soon_after_a_restore_gets_every_mean(offline_seconds, step_seconds):
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2, max_versions=3, best_metric="loss")
    site.hold_evaluation("a", 1)
    site.apply(commands.RestoreBackup(1))
    site.advance(offline_seconds)
    site.restart_gateway("a")
    site.advance(step_seconds)
    site.join("b")
    for _ in range(3):
        site.advance(step_seconds)
        site.store_sum(*site.hold_updates("ab"))
        site.publish()
    assert site.task.status == "finished"
    assert [version.evaluation_count for version in site.task.versions] == [0] * 4

    for _ in range(10):
        site.deliver_orders(2)
        for box, versions in list_pending(site).items():
            site.hold_evaluation(box, {"a": 1, "b": 3}[box], version=versions[0])
    assert list(map(get_result, site.task.versions)) == [(2, 2)] * 4


def test_lost_report_is_ordered_again_without_new_leases():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    site.hold_evaluation("a", 1)
    site.hold_evaluation("b", 3)
    site.deliver_orders(loses_reports=True)
    site.deliver_orders(3)

    assert get_result(site.task.versions[0]) == (2, 2)


def test_boxes_of_an_uncommitted_mean_enter_only_the_same_mean():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=3)
    for loses_reports in (True, False):
        assert list(list_pending(site)) == ["a", "b"]
        site.hold_evaluation("a", 1)
        site.hold_evaluation("b", 3)
        site.deliver_orders(5, loses_reports=loses_reports)
        site.restart_gateway("abc")
        site.deliver_orders()

    assert list(map(get_boxes, site.released_means)) == [{"a", "b"}] * 2
    assert get_result(site.task.versions[0]) == (2, 2)


def test_mean_that_never_arrives_has_bounded_attempts():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    for _ in range(MAX_FAILURE_COUNT):
        for box in "ab":
            site.hold_evaluation(box, 1)
        site.advance(1)
        site.advance(MEAN_TIMEOUT_SECONDS)

    assert list_pending(site) == {}
    assert site.task.error_counts == {"evaluate.no_mean": MAX_FAILURE_COUNT}


def test_mean_waits_only_briefly_for_an_offline_box():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    site.report(link.BoxLeft("c", 1, 0.0))
    for box in "ab":
        site.hold_evaluation(box, 1)
    site.deliver_orders(20)
    assert site.released_means == []

    site.deliver_orders(20)
    assert get_result(site.task.versions[0]) == (1, 2)


def test_mean_omits_a_revoked_box():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    site.hold_evaluation("c", 100)
    site.apply(commands.SetRevoked("box", "c", True))
    site.report(link.BoxLeft("c", 1, 0.0))
    for box in "ab":
        site.hold_evaluation(box, 1)
    for seconds in (1, 40):
        site.deliver_orders(seconds)

    assert get_result(site.task.versions[0]) == (1, 2)


def test_change_of_config_discards_the_held_results():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=2)
    site.hold_evaluation("a", 100)
    site.apply(commands.UpdateTask("task", {"config": {"scale": 1}}, None))
    for box in "ab":
        site.hold_evaluation(box, 1)
    site.deliver_orders()

    assert get_result(site.task.versions[0]) == (1, 2)


def test_no_mean_leaves_a_paused_site_until_it_resumes():
    site = Site(2, "abc")
    site.submit(max_versions=0, evaluation_box_count=3)
    for box in "ab":
        site.hold_evaluation(box, 1)
    site.apply(commands.SetSiteRules("site", SiteRules(is_paused=True)))
    site.deliver_orders(1000)
    assert site.released_means == []

    site.apply(commands.SetSiteRules("site", SiteRules()))
    site.deliver_orders()
    for box in list_pending(site):
        site.hold_evaluation(box, 1)
    site.deliver_orders()
    assert get_result(site.task.versions[0]) == (1, 3)


def test_mean_passes_on_a_result_that_is_not_finite():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    for box, loss in zip("abc", (1, 3, float("nan")), strict=True):
        site.hold_evaluation(box, loss)
    site.deliver_orders()

    assert get_result(site.task.versions[0]) == (2, 3)
    assert site.task.error_counts == {"evaluate.not_finite": 1}


def test_box_that_joins_after_the_mean_is_not_leased_alone():
    site = Site(2, "ab")
    site.submit(evaluation_box_count=3)
    for box in "ab":
        site.hold_evaluation(box, 1)
    site.deliver_orders()
    site.join("c")
    site.deliver_orders(60)

    assert list_pending(site) == {}


@pytest.mark.parametrize("seed", range(10))
def test_released_means_of_a_version_have_the_same_boxes_or_none_in_common(seed):
    generator, boxes = random.Random(seed), "abcdefg"
    site = Site(2 + seed % 2, boxes)
    site.submit(evaluation_box_count=4)
    for step in range(150):
        for box, numbers in list_pending(site).items():
            if site.state.boxes[box].worker and generator.random() < 0.7:
                site.hold_evaluation(box, boxes.index(box), version=numbers[0])
        site.deliver_orders(generator.choice([1, 3, 40]), loses_reports=generator.random() < 0.5)
        draw = generator.random()
        if draw < 0.2:
            site.restart_gateway(["a", *generator.sample(boxes[1:], generator.randint(2, 6))])
        elif draw < 0.3:
            changes = generator.choice(
                [{"config": {"step": step}}, {"evaluation_box_count": 2 + step % 6}]
            )
            site.apply(commands.UpdateTask("task", changes, None))
        elif draw < 0.5:
            site.upload(site.grant("a"))
            site.publish()

    assert sum(bool(version.evaluation_count) for version in site.task.versions) > 5
    assert all(len(get_boxes(report)) >= site.held.min_sum_size for report in site.released_means)
    for first, second in combinations(site.released_means, 2):
        if first.version == second.version and get_boxes(first) & get_boxes(second):
            assert get_boxes(first) == get_boxes(second)


def test_failing_box_does_not_delay_the_means_of_the_backlog():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    for _ in range(MAX_FAILURE_COUNT):
        send_release(site, grant_evaluation(site, "c"), "failed")
        site.advance(10)
    for _ in range(2):
        site.store_sum(*site.hold_updates("ab"))
        site.publish()
    site.hold_evaluation("a", 1, version=1)
    site.hold_evaluation("b", 3, version=1)
    site.deliver_orders()

    assert get_result(site.task.versions[1]) == (2, 2)
