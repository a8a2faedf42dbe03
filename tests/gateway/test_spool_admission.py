"""With min_sum_size, a spool keeps the space that one of its sums still needs."""

import random
from collections import Counter

import pytest

from lomara.aggregator.admission import can_complete_sum


@pytest.mark.parametrize("seed", range(200))
def test_no_order_of_uploads_fills_the_spool_without_a_sum(seed):
    generator = random.Random(seed)
    min_sum_size = generator.randint(2, 6)
    sizes = {f"task{x}": generator.randint(1, 30) for x in range(generator.randint(2, 6))}
    capacity_bytes = min_sum_size * max(sizes.values()) + generator.randint(0, 60)
    uploads, sum_count = [], 0

    while sum_count < 20:
        free_bytes = capacity_bytes - sum(size for _, size in uploads)
        admitted = [
            (key, size)
            for key, size in sizes.items()
            if size <= free_bytes
            and can_complete_sum(key, size, uploads, capacity_bytes, min_sum_size)
        ]
        if admitted:  # A complete sum stays as long as it can.
            uploads.append(generator.choice(admitted))
            continue
        key, count = Counter(key for key, _ in uploads).most_common(1)[0]
        assert count >= min_sum_size
        uploads, sum_count = [x for x in uploads if x[0] != key], sum_count + 1


def test_a_sum_that_waits_for_boxes_delays_no_other_that_fits():
    waiting = [("first", 10)] * 3

    for count in range(4):
        assert can_complete_sum("second", 10, waiting + [("second", 10)] * count, 70, 4)
