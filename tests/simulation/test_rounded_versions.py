"""The checker's repetition of a `quantized` task's rounding, and a simulated box's cache."""

from types import SimpleNamespace

import numpy as np
import pytest

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.protocol.api import VersionRounding
from lomara.protocol.patches import ROUNDING_THRESHOLD
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import compute_digest, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file
from lomara.simulation.fleet.versions import HeldPrefix, PrefixCache
from lomara.simulation.models import PaddingChecker
from lomara.simulation.models.encodings import create_encoder
from lomara.simulation.models.padding import (
    PADDING_TENSOR,
    create_initial_padding,
    sum_padding_periods,
)

LENGTH = 300_000
MODEL = serialize_tensors(
    {"trunk": np.zeros(500, np.float32), PADDING_TENSOR: create_initial_padding(LENGTH)}
)


def aggregate_lease(model, state, lease, patch_bits):
    total = allocate_file(get_sum_layout(parse_layout(model)))
    tensors = view_tensors(total)
    tensors["trunk"][:] = np.arange(500)
    tensors[PADDING_TENSOR][:] = np.resize(sum_padding_periods([(lease, 1.0)], LENGTH), LENGTH)
    return aggregate_round(model, total, 1.0, optimizer_state=state, patch_bits=patch_bits)


@pytest.mark.parametrize(
    ("fault", "expected"),
    [(None, None), ("lost_residual", 3), ("other_update", 3), ("other_step", 3), ("one_level", 3)],
)
def test_checker_finds_the_first_wrong_version(fault, expected):
    checker, model, state, wrong_number = (
        PaddingChecker(create_encoder(LENGTH, "native", None)),
        MODEL,
        None,
        None,
    )
    for number, patch_bits in enumerate([1.7, 0.5, 0.25, 0.5, None, 1.0], 1):
        current_fault, lease = fault if number == 3 else None, f"sim-1:{number}"
        state = None if current_fault == "lost_residual" else state
        sent_lease = "sim-2:1" if current_fault == "other_update" else lease
        result = aggregate_lease(model, state, sent_lease, patch_bits)
        rounding = result.rounding and VersionRounding(ROUNDING_THRESHOLD, result.rounding.steps)
        if current_fault == "other_step":
            rounding.steps[PADDING_TENSOR] *= 1.01
        elif current_fault == "one_level":
            view_tensors(result.model)[PADDING_TENSOR][-1] += rounding.steps[PADDING_TENSOR]
        if checker.check_version(model, result.model, [lease], [1.0], 1.0, rounding):
            wrong_number = number
            break
        model, state = result.model, result.optimizer_state

    assert wrong_number == expected


async def test_simulated_box_patches_its_prefix():
    prefix_size, results = len(MODEL) - 4 * LENGTH, [aggregate_lease(MODEL, None, "sim-1:1", 1.0)]
    results.append(aggregate_lease(results[0].model, results[0].optimizer_state, "sim-1:2", 1.0))
    held = {("task",): HeldPrefix(0, compute_digest(MODEL), bytes(MODEL[:prefix_size]))}
    grant, prefix = SimpleNamespace(members=[Member("task")], task_ids=()), bytearray()
    cache = PrefixCache(held, grant, prefix, prefix_size)
    assert cache.select_base([compute_digest(MODEL)])

    for index, result in enumerate(results):
        for start in range(0, len(result.rounding.patch), 1000):
            cache.consume_patch(index, memoryview(result.rounding.patch)[start : start + 1000])
    await cache.apply_patches([len(result.rounding.patch) for result in results])

    assert prefix == results[-1].model[:prefix_size]
