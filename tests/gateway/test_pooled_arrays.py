"""With min_sum_size, an array leaves a site only as a sum over enough boxes."""

from lomara.core.evaluations.arrays import create_sums, decode_values
from lomara.gateway.privacy import pool_evaluations
from lomara.protocol.box import Evaluation
from lomara.protocol.tasks import TaskSpec

SHAPES = {"common": (2,), "rare": (1,)}


def test_only_sums_of_min_sum_size_boxes_leave():
    evaluations = [
        Evaluation("a:1", 5, {}, arrays={"rare": [7.0], "undeclared": [1.0]}),
        Evaluation("b:1", 20, {}, arrays={"common": [1.0, 300.0], "rare": [8.0, 9.0]}),
        Evaluation("c:1", 30, {}, arrays={"common": [-0.5, 4.0]}),
    ]

    pooled = pool_evaluations(evaluations, None, (), 2, SHAPES)

    assert [x.arrays for x in pooled] == [{}, {"common": [0.5, 304.0]}, {"common": []}]
    keys = {"train_seconds": 1, "round_seconds": 1, "min_updates": 1, "evaluation_box_count": 3}
    spec = TaskSpec(name="a", tenant="a", dataset="a", trainer="a", arrays=SHAPES, **keys)
    (item,) = create_sums(spec, pooled).values()
    assert (decode_values(item).tolist(), item.box_count, item.sample_count) == ([0.5, 304], 2, 50)
