"""How the checker judges memory and GPUs."""

import pytest
from support.histories import check_events, create_boxes, create_lease, create_task

from lomara.verification.history import LeaseSuspend


@pytest.mark.parametrize("key", ["gpus", "memory_mb"])
@pytest.mark.parametrize(("declared", "is_violation"), [(3, True), (4, False)])
def test_suspended_lease_counts_toward_memory_and_gpus(key, declared, is_violation):
    tasks = [create_task(name, **{key: 2}) for name in "ab"]
    leases = create_lease("box-0:1", "a", 0, 100) + create_lease("box-0:2", "b", 30, 60)

    report = check_events(
        create_boxes(1, **{key: declared}), tasks, leases, LeaseSuspend(20, "box-0:1")
    )

    expected = f"lease box-0:2 at 30.000 brings {key} of box-0 to 4; it declared 3"
    assert report.promises["capacity"].violations == [expected] * is_violation


def test_entitlement_is_limited_by_the_gpus():
    boxes = create_boxes(4, "gpu", gpus=1) + create_boxes(4, "plain")
    tasks = [create_task("a", gpus=1), create_task("b", gpus=1), create_task("c")]

    report = check_events(boxes, tasks)

    entitled = [report.tasks[name].worst_window.entitled_seconds / 600 for name in "abc"]
    assert entitled == pytest.approx([2, 2, 8], rel=1e-3)
