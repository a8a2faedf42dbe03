"""A merge family and its boxes, for tests of status texts."""

from lomara.testing.api_cluster import CAPACITY, wait_until

FAMILY = {"merge_family": "chest", "head_tensors": ("head",)}


async def join_box(cluster, capacity=CAPACITY):
    cluster.join_boxes({"north-1": "north"}, capacity)
    await wait_until(lambda: cluster.state.online_box_count)
