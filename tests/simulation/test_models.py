import numpy as np
import pytest

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    compose_model,
    extract_member,
    get_sum_layout,
    validate_update,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import allocate_buffer, describe_model, parse_layout, view_tensors
from lomara.simulation.models import ModelCatalog, PaddingChecker, compute_model_sketch
from lomara.simulation.models.data import FederatedDataset
from lomara.simulation.models.encodings import create_encoder
from lomara.simulation.models.families import FAMILIES
from lomara.simulation.models.network import Network, initialize_head, initialize_trunk
from lomara.simulation.models.padding import PADDING_TENSOR
from lomara.simulation.workload import (
    HEAD_TENSORS,
    BoxClass,
    Dataset,
    Fleet,
    Tenant,
    Workload,
    WorkloadTask,
    create_task_spec,
)


def create_workload(model="imaging", update_mb=0.01):
    tasks = tuple(
        WorkloadTask(name, "t", "d", model, update_mb, 1, 1, 1, 1, merge_family="f")
        for name in ("a", "z")
    )
    fleet = Fleet((BoxClass("c", 1, 1, 1, (1, 1), (1, 1)),))
    return Workload("w", 1, 60, fleet, (Dataset("d"),), (Tenant("t"),), tasks)


def train_round(job, model, box_indices):
    """Return the validated update and the weight of each lease."""
    leases = {}
    for index in box_indices:
        update = job.train(model[: job.prefix_size], index, 10 + index % 30, f"sim-{index}:1")
        data = b"".join(update.parts)
        validate_update(data, parse_layout(model), "native", expected_digest=update.digest)
        leases[f"sim-{index}:1"] = (update, Term(data, 10 + index % 30))
    return leases


def publish_round(model, terms, total_weight=None):
    layout = parse_layout(model)
    total = allocate_buffer(get_sum_layout(layout).size)
    accumulate_terms(total, layout, terms)
    return aggregate_round(model, total, total_weight or sum(term.factor for term in terms)).model


def check_round_padding(previous, published, leases):
    weights = [term.factor for _, term in leases.values()]
    length = view_tensors(previous).get(PADDING_TENSOR, np.zeros(0)).size
    checker = PaddingChecker(create_encoder(length, "native", None))
    return checker.check_version(previous, published, list(leases), weights, sum(weights))


def measure_sketch_error(previous, published, leases, task):
    sketches, weights = zip(
        *((u.sketches[task], t.factor) for u, t in leases.values()), strict=True
    )
    change = compute_model_sketch(published) - compute_model_sketch(previous)
    return np.abs(change - np.average(sketches, axis=0, weights=weights)).max()


@pytest.mark.parametrize("family", FAMILIES)
def test_held_out_quality_clearly_beats_version_zero(family):
    catalog = ModelCatalog(create_workload(family))
    job, model = catalog.get_job(["a"]), catalog.create_initial_model("a")
    [initial] = job.evaluate(model)

    for start in range(0, 160, 20):
        leases = train_round(job, model, range(start, start + 20))
        model = publish_round(model, [term for _, term in leases.values()])

    [final] = job.evaluate(model)
    assert final.score > initial.score + 0.2
    assert final.loss < 0.85 * initial.loss


@pytest.mark.parametrize("family", FAMILIES)
def test_trunk_gradient_matches_finite_differences(family):
    generator = np.random.default_rng(0)
    data = FederatedDataset(FAMILIES[family], [0, 1], [0], 0.3, 256, 32).held_out
    trunk = initialize_trunk(generator, FAMILIES[family]).astype(np.float64)
    heads = [initialize_head(generator) for _ in range(2)]
    step = 1e-6 * generator.standard_normal(trunk.shape)
    before, after = (Network.from_heads(FAMILIES[family], t, heads) for t in (trunk, trunk + step))

    predicted = (before.compute_trunk_gradients(data) * step).sum(axis=(1, 2))

    pairs = zip(before.evaluate(data), after.evaluate(data), strict=True)
    np.testing.assert_allclose(predicted, [new.loss - old.loss for old, new in pairs], rtol=1e-3)


def test_lower_alpha_skews_each_box_more():
    def measure_majority_fraction(alpha):
        dataset = FederatedDataset(FAMILIES["imaging"], [0], [0], alpha, 1024, 1)
        boxes = [dataset.create_box_data(index, 100) for index in range(50)]
        return np.mean([box.targets.mean(axis=0).max() for box in boxes])

    assert measure_majority_fraction(100) < 0.35
    assert measure_majority_fraction(0.1) > 0.75


@pytest.mark.parametrize("update_mb", [0.01, 0.123457, 2.5])
def test_update_has_the_declared_size_and_non_zero_padding(update_mb):
    workload = create_workload("text", update_mb)
    catalog = ModelCatalog(workload)
    model = catalog.create_initial_model("a")

    [(update, term)] = train_round(catalog.get_job(["a"]), model, [0]).values()

    info = describe_model(model, create_task_spec(workload, workload.tasks[0]))
    assert len(term.data) == update.size == info.update_bytes
    assert update.size == pytest.approx(update_mb * 1e6, abs=8)
    assert view_tensors(term.data)[PADDING_TENSOR].all()


def test_update_smaller_than_the_bare_model_has_no_padding():
    model = ModelCatalog(create_workload(update_mb=0.001)).create_initial_model("a")
    assert view_tensors(model).keys() == {"trunk.weight", "head.weight"}


def test_model_of_another_size_scale_is_refused():
    model = ModelCatalog(create_workload(update_mb=0.02)).create_initial_model("a")
    with pytest.raises(LomaraError, match="size-scale"):
        ModelCatalog(create_workload()).get_job(["a"]).train(model, 0, 10, "sim-0:1")


def test_checker_detects_one_dropped_or_repeated_update_among_hundreds():
    catalog = ModelCatalog(create_workload())
    model = catalog.create_initial_model("a")
    leases = train_round(catalog.get_job(["a"]), model, range(400))
    terms = [term for _, term in leases.values()]
    total_weight = sum(term.factor for term in terms)

    published = publish_round(model, terms)
    assert check_round_padding(model, published, leases) is None
    assert measure_sketch_error(model, published, leases, "a") < 1e-7
    for wrong_terms in (terms[1:], [*terms, terms[0]]):
        published = publish_round(model, wrong_terms, total_weight)
        assert PADDING_TENSOR in check_round_padding(model, published, leases)
        assert measure_sketch_error(model, published, leases, "a") > 1e-5


def test_checker_detects_one_wrong_padding_value_in_a_late_block():
    catalog = ModelCatalog(create_workload(update_mb=2.5))
    model = catalog.create_initial_model("a")
    leases = train_round(catalog.get_job(["a"]), model, [0])
    published = publish_round(model, [term for _, term in leases.values()])

    view_tensors(published)[PADDING_TENSOR][600_000] += 1e-7

    assert "[600000]" in check_round_padding(model, published, leases)


def test_merged_update_is_checked_in_each_member_version():
    catalog = ModelCatalog(create_workload())
    members = [Member(name, HEAD_TENSORS) for name in ("z", "a")]
    initial_models = [catalog.create_initial_model(member.task) for member in members]
    model = compose_model(initial_models, members)

    leases = train_round(catalog.get_job(["z", "a"]), model, range(5))
    published = publish_round(model, [term for _, term in leases.values()])

    for member, initial in zip(members, initial_models, strict=True):
        version = extract_member(published, member, members)
        assert check_round_padding(initial, version, leases) is None
        assert measure_sketch_error(initial, version, leases, member.task) < 1e-7
