"""What a box's evaluation adds to the log."""

import pytest
from msgspec.structs import replace
from support.evaluations import grant_evaluation
from support.scenario import WORKER, Scenario

from lomara.core.evaluations.arrays import decode_values
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.controller import Controller
from lomara.leadership.expiry import (
    MAX_DEFERRAL_SECONDS,
    PAUSE_GRACE_SECONDS,
    ExpiryQueue,
)
from lomara.leadership.formats import decode_batch, encode_batch
from lomara.protocol import link
from lomara.protocol.box import ARRAYS_FEATURE, Evaluation, Hello

UNDECLARED_ARRAYS = {f"array{index}": [0.5] * 4096 for index in range(30)}
UNDECLARED_SCALARS = {f"task{x}": {f"scalar{y}": 0.5 for y in range(32)} for x in range(63)}


@pytest.fixture
def scenario():
    scenario = Scenario()
    capacity = replace(scenario.state.boxes["a"].capacity, features=(ARRAYS_FEATURE,))
    scenario.report(link.BoxJoined(2, Hello(1, "a", "site", capacity, [], [])))
    scenario.submit(evaluation_box_count=3, arrays={"scores": (4096,)})
    scenario.advance(1)
    return scenario


def log_evaluation(scenario, lease, scores):
    """Return the leader and its batch, after checking that a replica computes the same state."""
    leader = Controller.load(Controller(scenario.state).save())
    replica = Controller.load(leader.save())
    scalars = UNDECLARED_SCALARS | {"task": {"loss": 0.5}}
    evaluation = Evaluation(lease, 10, scalars, arrays=UNDECLARED_ARRAYS | {"scores": scores})
    sequence = leader.state.workers[WORKER].last_sequence + 1
    leader.receive(WORKER, scenario.session, link.ReportFrame(sequence, [link.BoxSent(evaluation)]))
    batch = encode_batch(leader.take_output()[0])
    replica.replay(decode_batch(batch))
    assert replica.state == leader.state
    assert leader.state.workers[WORKER].last_sequence == sequence
    return leader, batch


@pytest.mark.parametrize("has_training_lease", [False, True])
def test_evaluation_without_its_lease_is_not_logged(scenario, has_training_lease):
    lease = scenario.grant("a") if has_training_lease else "a:1"
    assert len(log_evaluation(scenario, lease, [0.5] * 4096)[1]) < 100


@pytest.mark.parametrize(("value", "bytes_per_value"), [(0.5, 9), (1e20, 9), (7.0, 1), (-1.0, 1)])
def test_only_what_the_lease_asks_for_is_logged(scenario, value, bytes_per_value):
    leader, batch = log_evaluation(scenario, grant_evaluation(scenario, "a"), [value] * 4096)

    assert len(batch) < 4096 * bytes_per_value + 200
    version = leader.state.tasks["task"].versions[0]
    assert version.evaluation_count == 1
    assert decode_values(version.site_arrays["site"]["scores"]).tolist() == [value] * 4096


@pytest.mark.parametrize("pause_count", [0, 3, 1000])
def test_only_an_evaluation_outlasts_its_deadline_while_the_leader_pauses_reports(pause_count):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=3)
    scenario.advance(1)
    state, queue = scenario.state, ExpiryQueue(scenario.state)
    lease_ids = grant_evaluation(scenario, "a"), scenario.grant("b")
    leases = [find_lease(state, lease_id) for lease_id in lease_ids]
    for lease in leases:
        lease.deadline = state.time
        queue.add(lease)
    start_time, step_seconds, delays = state.time, PAUSE_GRACE_SECONDS / 2, {}
    for index in range(1000):
        if index < pause_count:
            queue.record_pause(step_seconds)
        state.time += step_seconds
        for lease_id in queue.take_expired():
            delays.setdefault(lease_id, state.time - start_time)

    expected = min(pause_count * step_seconds + PAUSE_GRACE_SECONDS, MAX_DEFERRAL_SECONDS)
    assert delays[lease_ids[0]] == pytest.approx(expected if pause_count else step_seconds, abs=5)
    assert delays[lease_ids[1]] == step_seconds


def test_new_leader_keeps_an_evaluation_that_its_predecessor_deferred():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=3)
    scenario.advance(1)
    state, lease_id = scenario.state, grant_evaluation(scenario, "a")
    find_lease(state, lease_id).deadline = state.time - 60
    ExpiryQueue(state).record_pause(5.0)

    successor = ExpiryQueue(state)
    successor.start_term()
    expired_ids = []
    for _ in range(5):
        state.time += 1
        expired_ids += successor.take_expired()

    assert not expired_ids
    state.time += PAUSE_GRACE_SECONDS
    assert successor.take_expired() == [lease_id]
