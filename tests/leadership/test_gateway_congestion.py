"""Slow receipts withhold a site's leases, instead of adding sums or uploads to the centre."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import ChangeTask, MoveLease, SetWeight, SubmitTask
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership import gateway_leases
from lomara.leadership.gateway_leases import GatewayLeases
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.tasks import ModelInfo, QuantizedSize, TaskSpec
from lomara.protocol.values import Blob, create_blob_id

UPDATE_BYTES = 10**7


class Consortium(Leader):
    """Sites with gateways, whose leases all train one task."""

    def __init__(self, encoding="native"):
        super().__init__()
        self.state, self._numbers = self.controller.state, itertools.count(1)
        self.controller.apply(ChangeTask("task", "cancel"))
        keys = {"dataset": "data", "trainer": "trainer", "min_updates": 1, "encoding": encoding}
        keys["target_updates"] = 1000  # Otherwise the scheduler spreads the leases over the round.
        spec = TaskSpec(name="job", tenant="tenant", train_seconds=60, round_seconds=60, **keys)
        info = ModelInfo(UPDATE_BYTES, UPDATE_BYTES // 4, 1.0)
        info.quantized_size = QuantizedSize(UPDATE_BYTES // 4, 10)
        self.job = self.submit_task(spec, info)

    def submit_task(self, spec, info):
        self.controller.apply(SubmitTask(spec, info, self.create_blob()))
        job = self.state.jobs[spec.name]
        if job.model_id is None:
            self.report("a", link.JobComposed(job.name, job.open_round.id, self.create_blob()))
        return job

    def create_blob(self):
        blob_id = create_blob_id(self.state.time, str(next(self._numbers)))
        return Blob(blob_id, "digest", UPDATE_BYTES, ["a", "b"])

    def start_gateway(self, site, name, update_count):
        node, spool_bytes = f"{site}/{name}", round(update_count * self.job.upload_bytes)
        info = link.WorkerInfo(f"{node}/0", node, "", "", "", spool_bytes, site=site)
        self.sessions[node] = self.controller.connect(link.LinkHello(info, None, 0.0))

    def join_boxes(self, node, count):
        capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",), features=("quantized",))
        for number in itertools.islice(self._numbers, count):
            hello = Hello(1, f"box{number}", node.partition("/")[0], capacity, [], [])
            self.report(node, link.BoxJoined(number, hello))

    def collect_grants(self, seconds):
        orders = self.collect_orders(link.GrantLeases, seconds)
        return [lease for order in orders for lease in order.leases]

    def send_sum(self, leases):
        """The updates are uploaded, and their sum is reserved."""
        lease_ids, node = [lease.lease for lease in leases], leases[0].upload_worker[:-2]
        self.report("site/first", *(link.BoxSent(Release(x, "uploaded")) for x in lease_ids))
        self.report(node, link.ReserveMembers(lease_ids[0], lease_ids, is_exclusive=False))

    def store_sum(self, leases):
        updates = [link.Update(lease.lease, 1, 1.0, 1.0, {}) for lease in leases]
        self.report(leases[0].upload_worker[:-2], link.SumStored(self.create_blob(), updates))


def start_site(gateway_count, update_count, box_count, encoding="native"):
    leader = Consortium(encoding)
    for name in ("first", "second", "third")[:gateway_count]:
        leader.start_gateway("site", name, update_count)
    leader.join_boxes("site/first", box_count)
    return leader


def list_workers(leases):
    return sorted({lease.upload_worker for lease in leases})


@pytest.mark.parametrize("is_receipt_slow", [False, True])
def test_slow_receipts_add_no_sums_to_a_congested_link(is_receipt_slow):
    """Each gateway that gets one of the job's leases sends sums of its own."""
    leader = start_site(gateway_count=3, update_count=20, box_count=10)
    first_leases = leader.collect_grants(2)
    leader.send_sum(first_leases)
    leader.collect_grants(gateway_leases.OVERDUE_SUM_SECONDS + 1 if is_receipt_slow else 1)

    leader.join_boxes("site/first", 20)
    leases = leader.collect_grants(2)

    if is_receipt_slow:
        assert (len(leases), list_workers(leases)) == (10, list_workers(first_leases))
        leader.store_sum(first_leases)
        assert len(leader.collect_grants(13)) == 10
    else:
        assert (len(leases), len(list_workers(leases))) == (20, 2)


def test_full_spool_withholds_leases_only_at_its_own_site():
    leader = start_site(gateway_count=1, update_count=5, box_count=400)
    leader.start_gateway("other", "first", 100)
    leader.join_boxes("other/first", 50)

    leases = leader.collect_grants(1)

    own_leases = [lease for lease in leases if lease.upload_worker == "site/first/0"]
    assert list_workers(leases) == ["other/first/0", "site/first/0"]
    assert (len(own_leases), len(leases)) == (5, 55)
    assert leader.controller.get_server_limit() == "spool"
    assert "gateways' spools" in leader.controller.explain_share("job").reason
    leader.send_sum(own_leases)
    leader.store_sum(own_leases)
    assert len(leader.collect_grants(7)) == 5


@pytest.mark.parametrize("update_bytes", [1000, 10**6])
def test_withheld_job_leaves_its_boxes_only_to_one_that_cannot_take_its_spool(update_bytes):
    leader = start_site(gateway_count=1, update_count=2.9, box_count=0)
    leader.controller.apply(SetWeight("task", "job", 1000.0))
    spec = replace(leader.state.tasks["job"].spec, name="small")
    info = ModelInfo(update_bytes, update_bytes // 4, 1.0)
    leader.controller.apply(SubmitTask(spec, info, leader.create_blob()))
    leader.join_boxes("site/first", 40)

    leases = leader.collect_grants(2)

    assert list_workers(leases) == ["site/first/0"]
    counts = Counter(find_lease(leader.state, lease.lease).job for lease in leases)
    assert counts["job"] == 2
    if update_bytes == 1000:
        assert counts["small"] == 38
    else:  # Nine would fill the spool.
        assert counts["small"] <= 4


@pytest.mark.parametrize(
    ("size_factor", "expected_sites"), [(9, ["", "site"]), (15, [""] * 5), (20, [""] * 5)]
)
def test_job_gets_leases_while_smaller_updates_hold_its_spool(size_factor, expected_sites):
    """Only one uses the centre if the spool could hold two of its updates for a sum."""
    leader = start_site(gateway_count=1, update_count=20, box_count=15)
    assert len(leader.collect_grants(2)) == 15
    spec = replace(leader.job.spec, name="large", train_seconds=600, round_seconds=600)
    info = ModelInfo(size_factor * UPDATE_BYTES, size_factor * UPDATE_BYTES // 4, 1.0)
    leader.controller.apply(SubmitTask(spec, info, leader.create_blob()))
    leader.join_boxes("site/first", 5)

    leases = leader.collect_grants(10)

    large_leases = [x for x in leases if find_lease(leader.state, x.lease).job == "large"]
    sites = [leader.state.workers[x.upload_worker].info.site for x in large_leases]
    assert sorted(sites) == expected_sites


def set_central_queue(leader, queue_seconds):
    for node in "abc":
        credits = link.Credits(1000.0, 1e9, 2, queue_seconds)
        leader.controller.credits.accounts[f"{node}/0"].update_credits(credits)


def start_queued_centre(encoding, queue_seconds):
    leader = start_site(gateway_count=1, update_count=100, box_count=40, encoding=encoding)
    set_central_queue(leader, queue_seconds)
    return leader


def revoke_leases(leader):
    leases = [lease_id for box in leader.state.boxes.values() for lease_id in box.leases]
    leader.report("site/first", *(link.BoxSent(Release(x, "revoked")) for x in leases))


@pytest.mark.parametrize(
    ("encoding", "queue_seconds", "expected_count"),
    [("quantized", 9, 40), ("quantized", 12.5, 32), ("quantized", 60, 20), ("native", 60, 40)],
)
def test_standing_queue_at_the_centre_limits_the_updates_that_gateways_forward(
    encoding, queue_seconds, expected_count
):
    leader = start_queued_centre(encoding, queue_seconds)
    leader.collect_grants(leader.job.spec.round_seconds + 2)
    revoke_leases(leader)

    assert len(leader.collect_grants(8)) == expected_count

    set_central_queue(leader, 0.0)
    assert len(leader.collect_grants(2)) == 40 - expected_count


def test_queue_that_drains_in_every_round_limits_no_lease():
    leader = start_queued_centre("quantized", 60)
    for queue_seconds, seconds in [(60, 45), (0, 2), (60, 45)]:
        set_central_queue(leader, queue_seconds)
        leader.collect_grants(seconds)
    revoke_leases(leader)

    assert len(leader.collect_grants(8)) == 40


def test_standing_queue_at_the_centre_does_not_limit_a_job_of_small_updates():
    leader = start_queued_centre("quantized", 60)
    info = ModelInfo(UPDATE_BYTES // 100, UPDATE_BYTES // 400, 1.0)
    info.quantized_size = QuantizedSize(UPDATE_BYTES // 400, 10)
    leader.submit_task(replace(leader.job.spec, name="small"), info)
    leader.collect_grants(leader.job.spec.round_seconds + 2)
    revoke_leases(leader)

    leases = leader.collect_grants(8)

    counts = Counter(find_lease(leader.state, lease.lease).job for lease in leases)
    assert counts == {"job": 10, "small": 30}


def test_index_of_leases_follows_the_state():
    leader = start_site(gateway_count=2, update_count=100, box_count=6)
    leases = leader.collect_grants(2)
    (name,) = list_workers(leases)
    (other_name,) = {"site/first/0", "site/second/0"} - {name}

    def count_partners():
        indexes = (leader.controller.credits.gateway_leases, GatewayLeases(leader.state))
        (counts,) = {
            tuple(x.count_partners(y, leader.job) for y in (name, other_name)) for x in indexes
        }
        return counts

    assert count_partners() == (6, 0)
    leader.controller.apply(MoveLease(leases[0].lease, other_name))
    leader.send_sum(leases[1:3])
    assert count_partners() == (5, 1)
    leader.store_sum(leases[1:3])
    box = leader.state.boxes[find_lease(leader.state, leases[3].lease).box]
    leader.report("site/first", link.BoxLeft(box.name, box.connection, 0.0))
    assert count_partners() == (2, 1)
    leader.controller.apply(ChangeTask("job", "cancel"))
    assert count_partners() == (0, 0)
