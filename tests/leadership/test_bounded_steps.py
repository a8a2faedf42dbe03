"""A leader's work for all stored sums is bounded in each step, also right after a takeover."""

from collections import Counter

from msgspec.structs import replace
from support.leader import MODEL_ID, Leader

from lomara.core.blobs import add_blob
from lomara.core.commands import SubmitTask
from lomara.core.state import Sum
from lomara.leadership import aggregation, repair
from lomara.leadership.inventories import INVENTORY_INTERVAL_SECONDS
from lomara.protocol import link
from lomara.protocol.values import Blob


class ScanCounter(dict):
    scan_count = 0

    def values(self):
        self.scan_count += 1
        return super().values()


def test_one_plan_lists_a_bounded_number_of_sums_and_every_job_gets_a_turn(monkeypatch):
    monkeypatch.setattr(aggregation, "MAX_LISTED_SUM_COUNT", 10)
    leader = Leader()
    state = leader.controller.state
    task = state.tasks["task"]
    for index in range(9):
        model = Blob(f"0-model{index}", "digest", 1000, ["a", "b"])
        spec = replace(task.spec, name=f"task{index}")
        leader.controller.apply(SubmitTask(spec, task.info, model))
    for job in state.jobs.values():
        for index in range(5):
            blob_id = add_blob(state, Blob(f"0-{job.name}{index}", "digest", 1000, ["a", "b"]))
            job.open_round.sums.append(Sum(blob_id, index, index + 1, 1.0, job.members))

    plans = [leader.collect_orders(link.AccumulateSums, 0.25) for _ in range(8)]

    assert max(map(len, plans)) == 2
    assert Counter(order.inputs.job for plan in plans for order in plan) == Counter(
        list(state.jobs)
    )


def test_requests_for_all_inventories_need_no_scan():
    leader = Leader()
    blobs = leader.controller.state.blobs = ScanCounter(leader.controller.state.blobs)
    leader.controller.inventories.request_inventories({node: [f"{node}/0"] for node in "abc"})

    assert blobs.scan_count == 0
    _, orders = leader.controller.take_output()
    digests = [x.digests for y in "abc" for x in orders[f"{y}/0"] if type(x) is link.ListBlobs]
    assert digests == [{MODEL_ID: "digest"}, {MODEL_ID: "digest"}, {}]


def test_inventory_without_a_difference_causes_no_scan_for_missing_copies(monkeypatch):
    monkeypatch.setattr(repair, "IDLE_SCAN_INTERVAL_SECONDS", 10 * INVENTORY_INTERVAL_SECONDS)
    leader, scans = Leader(), []
    monkeypatch.setattr(repair, "_find_under_replicated", lambda *_: scans.append(None) or [])
    for _ in range(8 * int(INVENTORY_INTERVAL_SECONDS)):
        for node, order in leader.collect_deliveries(link.ListBlobs, 0.25):
            leader.report(node, link.Inventory(order.requested_time, list(order.digests)))

    assert len(scans) == 1
