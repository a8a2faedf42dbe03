"""A job with unreadable inputs waits for them, or continues without them after RecoverTask."""

import pytest
from msgspec.structs import replace
from support.evaluations import list_pending, run_evaluation_lease
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.tasks.recovery import plan_recovery
from lomara.core.tasks.retention import find_best_version, get_retained_version
from lomara.protocol import link
from lomara.protocol.box import CLIPPING_FEATURE
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, PrivacyBudget, PrivacySpec, TaskSpec


@pytest.fixture
def scenario():
    return Scenario()


def lose_blobs(scenario, *blob_ids):
    scenario.apply(commands.SetUnreadableBlobs(list(blob_ids), []))


def recover_task(scenario, name="task"):
    """Return the plan, after checking that a repetition finds nothing to discard."""
    task = scenario.state.tasks[name]
    groups = plan_recovery(scenario.state, task)
    scenario.apply(commands.RecoverTask(name))
    assert plan_recovery(scenario.state, task) == []
    return groups


def upload_updates(scenario, boxes, task="task"):
    leases = [scenario.grant(box, task) for box in boxes]
    for lease in leases:
        scenario.upload(lease)
    return leases


def publish_with_optimizer_state(scenario, task="task"):
    upload_updates(scenario, "a", task)
    scenario.advance(60)
    report = scenario.create_aggregation_report(task)
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)


def get_model_id(scenario, number, task="task"):
    return scenario.state.tasks[task].versions[number].model_id


def submit_family(scenario, names="xyz"):
    for name in names:
        scenario.submit(name, merge_size=len(names), **FAMILY)
    scenario.compose(names[0])
    return scenario.get_job(names[0])


@pytest.mark.parametrize("kind", ["model", "optimizer_state", "open_sum", "sealed_sum"])
def test_job_waits_for_an_unreadable_input_and_resumes_with_everything(scenario, kind):
    scenario.submit()
    publish_with_optimizer_state(scenario)
    leases, job = upload_updates(scenario, "a"), scenario.get_job()
    state_id, sum_id = job.optimizer_state_id, job.open_round.sums[0].blob_id
    blob_id = {"model": job.model_id, "optimizer_state": state_id}.get(kind, sum_id)
    scenario.advance(60 if kind == "sealed_sum" else 1)

    lose_blobs(scenario, blob_id)
    with pytest.raises(LomaraError, match="accepts no lease"):
        scenario.grant("b")
    scenario.apply(commands.SetUnreadableBlobs([], [blob_id]))

    assert (job.demand, job.optimizer_state_id) == ("train", state_id)
    assert recover_task(scenario) == []
    assert scenario.publish() == leases


@pytest.mark.parametrize("is_sealed", [False, True])
def test_only_the_updates_of_the_lost_sum_are_discarded(scenario, is_sealed):
    scenario.submit(min_updates=2)
    first, lost, last = upload_updates(scenario, "abc")
    job = scenario.get_job()
    lose_blobs(scenario, job.open_round.sums[1].blob_id)
    scenario.advance(60 if is_sealed else 1)

    [group] = recover_task(scenario)

    assert (group.lost_leases, group.kept_update_count) == ([lost], 2)
    assert (job.sealed_round is not None) == is_sealed
    assert (job.sealed_round or job.open_round).total_weight == 20
    assert scenario.publish() == [first, last]


def test_sealed_round_below_its_minimum_waits_for_the_lost_box(scenario):
    scenario.submit(min_updates=2, max_staleness=0)
    _, kept = upload_updates(scenario, "ab")
    scenario.advance(60)
    job, late_result = scenario.get_job(), scenario.create_aggregation_report()
    lose_blobs(scenario, job.sealed_round.sums[0].blob_id)

    recover_task(scenario)
    scenario.advance(100)
    assert job.sealed_round is None
    repeated = upload_updates(scenario, "a")
    scenario.report(late_result)

    assert len(scenario.state.tasks["task"].versions) == 1
    assert scenario.publish() == [kept, *repeated]


def test_open_round_outlives_a_lost_sealed_round(scenario):
    scenario.submit()
    upload_updates(scenario, "a")
    scenario.advance(60)
    leases = upload_updates(scenario, "b")
    lose_blobs(scenario, scenario.get_job().sealed_round.sums[0].blob_id)

    recover_task(scenario)

    assert scenario.get_job().contributors == {"b"}
    assert scenario.publish() == leases


@pytest.mark.parametrize("lost_index", [0, -1])
@pytest.mark.parametrize("is_compacted", [True, False], ids=["compacted", "earlier release"])
def test_updates_without_their_own_sum_are_lost_together(scenario, is_compacted, lost_index):
    scenario.submit()
    leases = upload_updates(scenario, "abc")
    current = scenario.get_job().open_round
    if is_compacted:
        scenario.report(link.SumsCompacted(current.id, 2, scenario.create_blob()))
    else:
        for item in current.sums[:2]:
            item.update_count, item.weight = 0, 0.0
    lose_blobs(scenario, current.sums[lost_index].blob_id)

    recover_task(scenario)

    expected = leases[2:] if lost_index == 0 else leases[:2]
    assert scenario.get_job().open_round.total_weight == 10 * len(expected)
    assert scenario.publish() == expected


def test_lost_optimizer_state_restarts_and_costs_no_update(scenario):
    scenario.submit()
    publish_with_optimizer_state(scenario)
    leases, job = upload_updates(scenario, "a"), scenario.get_job()
    running = scenario.grant("b")
    lose_blobs(scenario, job.optimizer_state_id)

    [group] = recover_task(scenario)
    scenario.upload(running)

    assert (group.resets_optimizer, job.optimizer_state_id) == (True, None)
    assert scenario.publish() == [*leases, running]


def test_latest_readable_model_is_published_as_the_next_version(scenario):
    scenario.submit()
    for _ in range(3):
        publish_with_optimizer_state(scenario)
    pending, running = upload_updates(scenario, "a"), scenario.grant("b")
    versions, job = scenario.state.tasks["task"].versions, scenario.get_job()
    digests = [version.digest for version in versions]
    lose_blobs(scenario, get_model_id(scenario, 2), get_model_id(scenario, 3))

    [group] = recover_task(scenario)

    assert (group.model_version, group.lost_leases) == (1, pending)
    assert [version.digest for version in versions] == [*digests, digests[1]]
    assert [version.number for version in versions if version.model_id] == [0, 1, 4]
    assert (versions[4].restored_from, versions[4].update_count) == (1, 0)
    assert (job.model_id, job.optimizer_state_id) == (get_model_id(scenario, 1), None)
    assert scenario.upload(running).acknowledged == []
    leases = upload_updates(scenario, "a")
    assert scenario.publish() == leases


def test_forced_recovery_discards_nothing_until_the_task_is_recovered(scenario):
    """The survivor missed retain_versions versions, so only a pinned model is left."""
    scenario.submit(retain_versions=1)
    scenario.apply(commands.PinVersion("task", 0, True))
    publish_with_optimizer_state(scenario)
    pending, job = upload_updates(scenario, "a"), scenario.get_job()
    info = scenario.state.workers[WORKER].info
    scenario.apply(commands.RestoreBackup(7))
    scenario.apply(commands.StartSession(info, "session"))
    scenario.join("a")
    blob_ids = [job.model_id, job.optimizer_state_id, job.open_round.sums[0].blob_id]
    for node in ("node0", "node1"):
        scenario.apply(commands.ReconcileCopies(node, blob_ids, []))
    lose_blobs(scenario, *blob_ids)

    [group] = recover_task(scenario)

    assert (group.lost_leases, group.resets_optimizer) == (pending, True)
    assert job.model_id == get_model_id(scenario, 0)
    leases = upload_updates(scenario, "a")
    assert scenario.publish() == leases


@pytest.mark.parametrize(
    ("lost_numbers", "expected_message"), [([0, 1], "any version"), ([1], "max_versions=NUMBER")]
)
def test_task_that_cannot_continue_is_refused(scenario, lost_numbers, expected_message):
    scenario.submit(max_versions=1)
    publish_with_optimizer_state(scenario)
    lose_blobs(scenario, *(get_model_id(scenario, number) for number in lost_numbers))

    with pytest.raises(LomaraError, match=expected_message):
        scenario.apply(commands.RecoverTask("task"))

    assert len(scenario.state.tasks["task"].versions) == 2
    assert scenario.get_job().optimizer_state_id is not None


def test_recovery_refunds_no_privacy_budget(scenario):
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=2.0, delta=1e-5, noise_multiplier=1.0)
    spec = TaskSpec(name="task", train_seconds=10, round_seconds=60, privacy=privacy, **keys)
    info = ModelInfo(100, 25, 1.0, privacy=PrivacyBudget(1.0, ((1, 1.0), (2, 2.0)), 2))
    scenario.apply(commands.SubmitTask(spec, info, scenario.create_blob()))
    box = scenario.state.boxes["a"]
    box.capacity = replace(box.capacity, features=(CLIPPING_FEATURE,))
    upload_updates(scenario, "a")
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    scenario.report(report)
    lose_blobs(scenario, get_model_id(scenario, 1))

    recover_task(scenario)

    task = scenario.state.tasks["task"]
    assert (task.versions[-1].number, task.status) == (2, "finished")
    assert task.info.privacy == info.privacy


def test_lost_bundle_stalls_the_job_until_it_is_pushed_again(scenario):
    digest = "0" * 64
    scenario.apply(commands.AddBundle("tenant", digest, scenario.create_blob(), 1, "train:train"))
    scenario.submit(bundle=digest, trainer=None)
    lose_blobs(scenario, scenario.state.bundles[digest].blob_id)
    assert recover_task(scenario) == []
    assert scenario.get_job().demand == "none"

    scenario.apply(commands.AddBundle("tenant", digest, scenario.create_blob(), 1, "train:train"))

    assert scenario.get_job().demand == "train"


def test_lost_merged_model_is_composed_again_without_a_loss(scenario):
    job = submit_family(scenario)
    publish_with_optimizer_state(scenario, "x")
    leases = upload_updates(scenario, "a", "x")
    lose_blobs(scenario, job.model_id)

    [group] = recover_task(scenario, "y")
    scenario.compose("x")

    assert (group.tasks, group.resets_optimizer) == (["x", "y", "z"], False)
    assert scenario.publish("x") == leases


def test_merged_job_needs_no_member_model(scenario):
    job = submit_family(scenario)
    publish_with_optimizer_state(scenario, "x")

    lose_blobs(scenario, get_model_id(scenario, 1, "x"))

    assert (job.demand, recover_task(scenario, "x")) == ("train", [])


def test_members_split_by_their_latest_readable_version(scenario):
    job = submit_family(scenario, "vwxyz")
    for _ in range(2):
        publish_with_optimizer_state(scenario, "x")
    pending = upload_updates(scenario, "a", "x")
    lose_blobs(scenario, job.model_id, *(get_model_id(scenario, 2, name) for name in "vw"))
    lose_blobs(scenario, *(get_model_id(scenario, number, "z") for number in range(3)))

    groups = recover_task(scenario, "x")

    assert [(group.tasks, group.model_version, group.lost_leases) for group in groups] == [
        (["v", "w"], 1, pending),
        (["x", "y"], 2, []),
        (["z"], None, []),
    ]
    for name in "vx":
        scenario.compose(name)
    assert scenario.publish("x") == pending
    leases = upload_updates(scenario, "a", "v")
    assert scenario.publish("v") == leases
    assert scenario.get_job("z").demand == "none"
    assert len(scenario.get_job("z").sealed_round.entries) == 1


def test_updates_of_a_lost_initial_trunk_are_discarded(scenario):
    job = submit_family(scenario, "xy")
    pending = upload_updates(scenario, "a", "x")
    lose_blobs(scenario, job.model_id, get_model_id(scenario, 0, "x"))

    groups = recover_task(scenario, "y")

    assert groups[1].lost_leases == pending
    assert scenario.get_job("y").model_id == get_model_id(scenario, 0, "y")
    leases = upload_updates(scenario, "a", "y")
    assert scenario.publish("y") == leases


def test_unreadable_version_is_not_evaluated_until_it_returns(scenario):
    scenario.submit(evaluation_box_count=3)
    publish_with_optimizer_state(scenario)
    model_ids = [get_model_id(scenario, number) for number in (0, 1)]

    lose_blobs(scenario, model_ids[0])
    assert list_pending(scenario)["a"] == [1]
    lose_blobs(scenario, model_ids[1])
    assert list_pending(scenario) == {}
    scenario.apply(commands.SetUnreadableBlobs([], model_ids))

    assert list_pending(scenario)["a"] == [0, 1]


def test_lost_version_stops_being_the_best(scenario):
    scenario.submit(evaluation_box_count=3, best_metric="loss")
    task = scenario.state.tasks["task"]
    for loss in (2.0, 1.0):
        publish_with_optimizer_state(scenario)
        for box in "abc":
            run_evaluation_lease(scenario, box, loss)
    scenario.advance(10)
    assert find_best_version(task).number == 2
    lose_blobs(scenario, get_model_id(scenario, 2))

    recover_task(scenario)

    assert find_best_version(task).number == 1


def test_error_for_a_discarded_version_names_the_recovery(scenario):
    scenario.submit()
    publish_with_optimizer_state(scenario)
    lose_blobs(scenario, get_model_id(scenario, 1))

    recover_task(scenario)

    with pytest.raises(LomaraError, match="a recovery continued from version 0"):
        get_retained_version(scenario.state.tasks["task"], 1)


def test_recovered_task_references_no_lost_blob(scenario):
    """While it does, every backup is incomplete."""
    scenario.submit()
    for _ in range(2):
        publish_with_optimizer_state(scenario)
    blob_ids = [get_model_id(scenario, 0), get_model_id(scenario, 2)]
    lose_blobs(scenario, *blob_ids)

    recover_task(scenario)

    assert scenario.state.blobs.keys().isdisjoint(blob_ids)


def test_lost_history_of_a_running_task_is_discarded_without_its_updates(scenario):
    scenario.submit()
    for _ in range(3):
        publish_with_optimizer_state(scenario)
    scenario.apply(commands.PinVersion("task", 1, True))
    task, job = scenario.state.tasks["task"], scenario.get_job()
    leases, round_id = upload_updates(scenario, "a"), job.open_round.id
    blob_ids = [get_model_id(scenario, 1), task.versions[2].manifest_id]
    lose_blobs(scenario, *blob_ids)

    assert recover_task(scenario) == []

    assert scenario.state.blobs.keys().isdisjoint(blob_ids)
    assert [version.number for version in task.versions if version.model_id] == [0, 2, 3]
    assert (task.versions[1].is_pinned, job.open_round.id) == (False, round_id)
    with pytest.raises(LomaraError, match="a recovery found no copy"):
        get_retained_version(task, 1)
    assert scenario.publish() == leases


def test_lost_best_version_before_the_latest_yields_to_the_next_best(scenario):
    scenario.submit(evaluation_box_count=3, best_metric="loss")
    for loss in (1.0, 2.0, 3.0):
        publish_with_optimizer_state(scenario)
        for box in "abc":
            run_evaluation_lease(scenario, box, loss)
    scenario.advance(10)
    lose_blobs(scenario, get_model_id(scenario, 1))

    recover_task(scenario)

    assert find_best_version(scenario.state.tasks["task"]).number == 2


def test_finished_task_references_no_lost_optimizer_state_after_a_recovery(scenario):
    scenario.submit(max_versions=1)
    publish_with_optimizer_state(scenario)
    blob_id = scenario.get_job().optimizer_state_id
    lose_blobs(scenario, blob_id)

    [group] = recover_task(scenario)

    assert group.resets_optimizer
    assert blob_id not in scenario.state.blobs
    assert scenario.state.tasks["task"].status == "finished"


def test_recovery_of_a_merged_job_discards_the_lost_versions_of_every_member(scenario):
    job = submit_family(scenario)
    publish_with_optimizer_state(scenario, "x")
    blob_ids = [job.optimizer_state_id, *(get_model_id(scenario, 0, name) for name in "xyz")]
    lose_blobs(scenario, *blob_ids)

    recover_task(scenario, "x")

    assert scenario.state.blobs.keys().isdisjoint(blob_ids)
