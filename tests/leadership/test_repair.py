"""The work of planning repairs, with a long backlog of missing copies."""

from collections import Counter

from support.leader import Leader

from lomara.core.state import StoredBlob
from lomara.leadership.repair import MAX_COPY_COUNT
from lomara.protocol import link


def test_planning_stops_when_every_node_has_its_limit_of_copies():
    class CountingCopies(dict):
        visit_count = 0

        def keys(self):
            CountingCopies.visit_count += 1
            return super().keys()

    leader = Leader()
    for index in range(30 * MAX_COPY_COUNT):
        blob_id, copies = f"0-{index}", CountingCopies({"abc"[index % 3]: 0.0})
        leader.controller.state.blobs[blob_id] = StoredBlob(blob_id, "digest", 1000, copies, 1)

    deliveries = leader.collect_deliveries(link.CopyBlob, 5)

    assert Counter(node for node, _ in deliveries) == dict.fromkeys("abc", MAX_COPY_COUNT)
    assert CountingCopies.visit_count < 2 * len(deliveries)
