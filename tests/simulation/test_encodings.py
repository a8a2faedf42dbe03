"""Workloads with encodings: the simulated boxes' updates, their checker, and the traffic."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling import create_boxes, create_task, create_workload

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    get_sum_layout,
    validate_update,
)
from lomara.aggregation.validation import validate_quantized_update
from lomara.protocol.errors import LomaraError
from lomara.protocol.quantization import create_quantization
from lomara.protocol.tensors import allocate_buffer, describe_model, parse_layout
from lomara.simulation.models import ModelCatalog, compute_model_sketch
from lomara.simulation.population import Population
from lomara.simulation.sizes import create_task_start
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import (
    Scale,
    create_task_spec,
    load_workload,
    set_encoding,
    validate_workload,
)
from lomara.verification.report import create_report

# No padding, a few values, part of a chunk, and a chunk beyond one period of the variants.
UPDATE_MBS = (0.001, 0.0035, 0.3, 15.1)


def create_encoded_workload(encoding, update_mb, **keys):
    task = create_task("a", update_mb=update_mb, min_updates=50, **keys)
    return set_encoding(create_workload([create_boxes(100)], [task], 900), encoding)


def train_boxes(workload, model):
    """Return the updates by lease ID, each of which a worker would accept."""
    task, layout = workload.tasks[0], parse_layout(model)
    job, quantization, updates = ModelCatalog(workload).get_job(["a"]), None, {}
    if task.encoding == "quantized":
        size = describe_model(model, create_task_spec(workload, task)).quantized_size
        quantization = create_quantization(size, task.bits_per_parameter)
    max_bytes = quantization.max_bytes if quantization else math.inf
    for index in range(4):
        update = job.train(model, index, 20, f"sim-{index}:1", max_bytes=max_bytes)
        data = b"".join(update.parts)
        assert len(data) == update.size <= max_bytes
        if quantization:
            validate_quantized_update(data, layout, quantization, 20)
        else:
            validate_update(data, layout, task.encoding, expected_digest=update.digest)
        updates[f"sim-{index}:1"] = update
    return updates


def publish_updates(model, updates, weights):
    layout = parse_layout(model)
    total = allocate_buffer(get_sum_layout(layout).size)
    terms = [Term(b"".join(x.parts), weight) for x, weight in zip(updates, weights, strict=True)]
    accumulate_terms(total, layout, terms)
    return aggregate_round(model, total, sum(weights)).model


@pytest.mark.parametrize("update_mb", UPDATE_MBS)
@pytest.mark.parametrize("encoding", ["native", "bfloat16", "int8", "quantized"])
def test_checker_recomputes_what_the_servers_decode(encoding, update_mb):
    workload, weights = create_encoded_workload(encoding, update_mb), [1.0, 2.0, 3.0, 5.0]
    catalog = ModelCatalog(workload)
    model = catalog.create_initial_model("a")
    updates = train_boxes(workload, model)

    published = publish_updates(model, updates.values(), weights)

    def check_padding(factors):
        checker = catalog.create_checker("a")
        return checker.check_version(model, published, list(updates), factors, sum(factors))

    assert check_padding(weights) is None
    if update_mb > 0.1:
        assert check_padding([1.0, 2.0, 3.0, 0.0]) is not None
    expected = np.average([x.sketches["a"] for x in updates.values()], axis=0, weights=weights)
    change = compute_model_sketch(published) - compute_model_sketch(model)
    assert change == pytest.approx(expected, abs=4e-6)


@pytest.mark.parametrize("encoding", ["bfloat16", "int8", "quantized"])
def test_declared_size_is_that_of_the_real_codec(encoding):
    workload = create_encoded_workload(encoding, 15.1)
    updates = train_boxes(workload, ModelCatalog(workload).create_initial_model("a"))

    declared_mb = create_task_start(0.0, workload.tasks[0], 1.0).upload_mb

    assert np.mean([x.size for x in updates.values()]) == pytest.approx(declared_mb * 1e6, rel=0.06)


@pytest.mark.parametrize("hold_seconds", [None, 30.0])
def test_quantized_workload_sends_few_bytes(hold_seconds):
    workload = create_encoded_workload("quantized", 100)

    events = Simulator(workload, gateway_hold_seconds=hold_seconds).run()

    report = create_report(events, include_bound=False)
    assert not report.is_broken
    assert report.upload_fraction == pytest.approx(0.25 / 32, rel=0.02)
    assert 0 < report.download_fraction < 1 / 16
    assert report.first_download_mb_per_second == pytest.approx(100 * 100 / 900 * 7 / 32)
    assert report.central_ingress_mb_per_second <= 1.001 * report.box_upload_mb_per_second


def test_scaled_fleet_keeps_the_rate_of_the_whole():
    workload = load_workload("consortium", Scale(fleet_scale=0.01), "quantized")

    assert {task.bits_per_parameter for task in workload.tasks} == {0.25}


def test_option_replaces_the_files_encoding_and_rate():
    workload = load_workload("national", encoding="native")

    assert {(x.encoding, x.bits_per_parameter) for x in workload.tasks} == {("native", None)}


def test_rate_without_its_encoding_is_refused():
    workload = create_encoded_workload("native", 1)
    workload = replace(workload, tasks=(replace(workload.tasks[0], bits_per_parameter=1.0),))

    with pytest.raises(LomaraError, match='bits_per_parameter needs encoding = "quantized"'):
        validate_workload(workload)


def test_national_has_its_stated_size():
    workload = load_workload("national")
    box_counts = Population(workload).sites.values()

    assert (sum(box_counts), len(box_counts), len(workload.tasks)) == (300_000, 1000, 200)
    assert max(box_counts) > 20 * min(box_counts)
