"""The index of which capacities offer a job."""

import itertools

import pytest

from lomara.protocol.box import Capacity
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling.offers import OfferIndex
from lomara.scheduling.requirements import Requirements


@pytest.mark.parametrize("dataset", ["a", "b", "absent"])
def test_index_agrees_with_the_predicate_on_every_capacity(dataset):
    capacities = [
        Capacity(2, 4.0, 0.0, 0.0, datasets, trainers, tenants=tenants)
        for datasets, trainers, tenants in itertools.product(
            [(), ("a",), ("b", "a"), ("b", "c")], [(), ("trainer",)], [None, ("other",)]
        )
    ]
    keys = {"train_seconds": 1, "round_seconds": 1, "min_updates": 1}
    spec = TaskSpec(name="task", tenant="tenant", dataset=dataset, trainer="trainer", **keys)
    job = Requirements(spec, ("tenant",), ("task",), 1, 1)
    expected = list(map(job.is_offered_by, capacities))

    assert OfferIndex(capacities).find_offering(dataset, job.is_offered_by).tolist() == expected
    assert any(expected) == (dataset != "absent")
