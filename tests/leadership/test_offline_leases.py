"""The leases of vanished boxes keep their spool only while no other lease needs it."""

import pytest
from support.leader import Leader

from lomara.protocol import link

ROOM_COUNT = 9  # The updates of 1,000 bytes that the three workers' spools hold.


def list_open_leases(leader):
    boxes = leader.controller.state.boxes.values()
    return [x for box in boxes for x in box.leases.values() if x.decision == "open"]


def create_leader_with_vanished_boxes(spool_bytes, box_count, cluster_version=5):
    leader = Leader()
    state = leader.controller.state
    state.cluster_version = cluster_version
    for worker in state.workers.values():
        worker.info.spool_bytes = spool_bytes
    for index in range(box_count):
        leader.join_box(f"box-{index}")
    leader.collect_orders(link.GrantLeases, 3)
    leases = list_open_leases(leader)[:ROOM_COUNT]
    assert len(leases) == ROOM_COUNT
    leader.report("c", *(link.BoxLeft(lease.box, 1, 0.0) for lease in leases))
    return leader, leases


def test_waiting_boxes_get_the_spool_of_vanished_ones():
    leader, leases = create_leader_with_vanished_boxes(3000, 30)

    leader.collect_orders(link.GrantLeases, 10)
    assert {lease.decision for lease in leases} == {"open"}
    leader.collect_orders(link.GrantLeases, 15)

    assert sum(lease.running for lease in list_open_leases(leader)) == ROOM_COUNT
    assert all(lease.holding for lease in leases), "only its box can free a lease's capacity"


@pytest.mark.parametrize(
    ("spool_bytes", "box_count", "cluster_version"),
    [(10**6, 30, 5), (3000, ROOM_COUNT, 5), (3000, 30, 4)],
)
def test_vanished_boxes_keep_their_leases_otherwise(spool_bytes, box_count, cluster_version):
    leader, leases = create_leader_with_vanished_boxes(spool_bytes, box_count, cluster_version)

    leader.collect_orders(link.GrantLeases, 25)

    assert {lease.decision for lease in leases} == {"open"}
