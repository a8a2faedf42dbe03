"""A true outlier excuses only the updates that can be in its sum."""

import pytest
from msgspec.structs import replace
from support.histories import check_events, create_boxes, create_lease, create_task, create_version

from lomara.verification import history


def create_uploads(*uploads):
    """Each upload is (lease ID, delta, base version). A box's name starts with its site."""
    boxes = {lease_id.partition(":")[0] for lease_id, _, _ in uploads}
    events = [replace(create_boxes(1)[0], box=name, site=name[0]) for name in sorted(boxes)]
    for lease_id, delta, base_version in uploads:
        time = 1 + 20 * base_version
        start, end, ack = create_lease(lease_id, "a", time, time + 9, base_versions=(base_version,))
        events += [start, replace(end, sample_count=100, sketch={"a": [delta]}), ack]
    return events


def list_violations(min_updates, *events):
    task = create_task("a", min_updates=min_updates)
    return check_events(task, *events).promises["exactly_once"].violations


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(
    ("counted", "claimed", "is_refuted"),
    [
        ([("x0:1", 1, 0)], [("x1:1", 1000, 0), ("x2:1", 2, 0)], False),
        ([("x0:1", 1, 0)], [("x1:1", 1000, 0), ("y2:1", 2, 0)], True),
        ([("x0:1", 1, 0)], [("x1:1", 1000, 0), ("x2:1", 2, 1)], True),
        ([("x0:1", 1, 0)], [("x1:1", 1000, 0), ("y2:1", 1000, 1)], False),
        # The pending list omits the outlier of a box that also has an update that counts.
        ([("x0:1", 1000, 0), ("x0:2", 1, 1), ("y1:1", 1, 0)], [("x2:1", 2, 0)], False),
        ([("x0:1", 1000, 0), ("y1:1", 1, 0)], [("x2:1", 2, 0)], True),
        # The last box without a witness is compared with the model, which a history lacks.
        ([], [("x0:1", 1e9, 0), ("y1:1", 1e6, 0)], False),
        ([], [("x0:1", 1e9, 0), ("y1:1", 1, 0), ("z2:1", 2, 0)], True),
    ],
)
def test_pending_outlier_excuses_only_its_sum(counted, claimed, is_refuted, is_cancelled):
    """The task lacks one box for min_updates if every claim is true."""
    min_updates = len({lease_id[:2] for lease_id, _, _ in counted}) + 1
    lease_ids = [lease_id for lease_id, _, _ in counted + claimed]
    pending = history.Pending(601, "a", lease_ids, is_cancelled, lease_ids[len(counted) :])

    violations = list_violations(min_updates, create_uploads(*counted, *claimed), pending)

    assert bool(violations) is is_refuted
    assert all("publish" in violation for violation in violations)


@pytest.mark.parametrize(("lease_id", "is_refuted"), [("x2:1", False), ("y2:1", True)])
def test_published_outlier_excuses_no_other_site_with_its_fraction(lease_id, is_refuted):
    uploads = create_uploads(("x0:1", 1, 0), ("x1:1", 1000, 0), (lease_id, 2, 0))
    keys = {"weights": [100, 1e-4, 1e-4], "total_weight": 100, "outliers": ["x1:1", lease_id]}
    version = create_version("a", 1, 20, ["x0:1", "x1:1", lease_id], **keys)

    violations = list_violations(1, uploads, version)

    assert [f"{lease_id} is no outlier" in x for x in violations] == [True] * is_refuted
