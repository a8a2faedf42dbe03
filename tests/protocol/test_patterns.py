"""Patterns of tensor names agree with fnmatch, and a long list of names is no slower to match."""

import glob
import random
from fnmatch import fnmatchcase

import numpy as np
import pytest
from support.line_counts import count_lines

from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.protocol.tasks import OptimizerSpec, TaskSpec
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors
from lomara.protocol.tensors.description import describe_model
from lomara.protocol.tensors.frozen import select_frozen_names
from lomara.protocol.tensors.patterns import matches_any, select_matches


def test_patterns_agree_with_fnmatch():
    generator = random.Random(0)

    def create_text():
        return "".join(generator.choices("ab.*?[]!\n", k=generator.randint(0, 4)))

    names = {create_text() for _ in range(300)}
    for _ in range(500):
        patterns = tuple(generator.choice([str, glob.escape])(create_text()) for _ in range(3))
        matches = [{x for x in names if fnmatchcase(x, pattern)} for pattern in patterns]
        assert [select_matches(names, pattern) for pattern in patterns] == matches
        assert {x for x in names if matches_any(x, patterns)} == set.union(*matches), patterns


def run_submission(model, listed):
    names = dict.fromkeys(("name", "tenant", "dataset", "trainer"), "task")
    keys = {"train_seconds": 1, "round_seconds": 1, "min_updates": 1}
    describe_model(model, TaskSpec(**names, **keys, variance_tensors=listed))


def run_freezing(model, listed):
    select_frozen_names(parse_layout(model), listed)


def run_aggregation(model, listed):
    layout = parse_layout(model)
    update, _ = encode_update(model, dict.fromkeys(layout.tensors, np.zeros(1, np.float32)))
    total = bytearray(get_sum_layout(layout).size)
    accumulate_terms(total, layout, [Term(update, 1)])
    optimizer = OptimizerSpec(buffer_tensors=listed)
    aggregate_round(model, total, 1, optimizer, None, variance_tensors=listed)


@pytest.mark.parametrize("run_step", [run_submission, run_freezing, run_aggregation])
def test_work_is_linear_in_the_tensors_if_half_are_listed_by_name(run_step):
    def count_step_lines(tensor_count):
        names = [f"{run_step.__name__}{tensor_count}[{index}]" for index in range(tensor_count)]
        model = serialize_tensors(dict.fromkeys(names, np.ones(1, np.float32)))
        return count_lines(lambda: run_step(model, tuple(map(glob.escape, names[::2]))))

    assert count_step_lines(800) < 5 * count_step_lines(200)
