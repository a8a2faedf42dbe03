"""A trainer that reads by position gets a declared order, or an error that names the key."""

import numpy as np
import pytest

pytest.importorskip("flwr")
torch = pytest.importorskip("torch")

from support import torch_apps  # noqa: E402
from support.torch_leases import assert_doubled, encode_network, run_lease  # noqa: E402

from lomara.agent.training.execution import get_error_type  # noqa: E402
from lomara.agent.work import WorkError  # noqa: E402
from lomara.aggregation import compose_model  # noqa: E402
from lomara.client.models import encode_model  # noqa: E402
from lomara.protocol.errors import LomaraError  # noqa: E402
from lomara.protocol.tasks import Member  # noqa: E402
from lomara.protocol.tensors import serialize_tensors  # noqa: E402

SQUARE_ORDER = ("stem", "body", "a_head")
POSITIONAL_ENTRIES = [
    "train_by_position",
    "SquareClient",
    "zipping_app",
    "clipping_app",
    "private_app",
    "sorting_app",
]
UNDECLARED_SOURCES = ["dictionary", "sorted", "save_file"]


@pytest.mark.parametrize("source", ["state_dict", *UNDECLARED_SOURCES])
@pytest.mark.parametrize("entry", POSITIONAL_ENTRIES)
def test_positional_trainer_gets_the_declared_order(tmp_path, entry, source):
    model = encode_network(torch_apps.SquareNetwork(), source, tmp_path)
    order = SQUARE_ORDER if source in UNDECLARED_SOURCES else None

    _, deltas = run_lease(tmp_path, entry, model, tensor_order=order, clipping_norm=1e3)

    assert_doubled(model, deltas)


@pytest.mark.parametrize("entry", ["SquareClient", "zipping_app"])
def test_list_of_arrays_declares_its_order(tmp_path, entry):
    model = encode_model(list(torch_apps.SquareNetwork().state_dict().values()))

    assert_doubled(model, run_lease(tmp_path, entry, model)[1])


@pytest.mark.parametrize("source", UNDECLARED_SOURCES)
@pytest.mark.parametrize("entry", [*POSITIONAL_ENTRIES, "echoing_square_app"])
def test_positional_trainer_fails_without_a_declared_order(tmp_path, entry, source):
    model = encode_network(torch_apps.SquareNetwork(), source, tmp_path)

    with pytest.raises(LomaraError, match="`tensor_order`") as failure:
        run_lease(tmp_path, entry, model, clipping_norm=1e3)
    assert get_error_type(failure.value) == "tensor_order"


@pytest.mark.parametrize(
    ("entry", "network"),
    [
        ("checking_app", torch_apps.create_unsorted_network()),
        ("flattening_app", torch.nn.Linear(3, 2)),
    ],
)
def test_unequal_shapes_also_need_a_declared_order(tmp_path, entry, network):
    model, order = encode_network(network, "save_file", tmp_path), tuple(network.state_dict())

    with pytest.raises(LomaraError, match="`tensor_order`"):
        run_lease(tmp_path, entry, model)
    assert_doubled(model, run_lease(tmp_path, entry, model, tensor_order=order)[1])


def test_positional_evaluation_uses_the_order_of_its_own_lease(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)

    reply, _ = run_lease(tmp_path, "zipping_app", model, evaluate=True, tensor_order=SQUARE_ORDER)
    assert reply.evaluation.scalars == {"task": {"loss": 1.0}}
    for order in (SQUARE_ORDER[::-1], None):
        with pytest.raises(LomaraError, match="`tensor_order`"):
            run_lease(tmp_path, "zipping_app", model, evaluate=True, tensor_order=order)


@pytest.mark.parametrize("source", UNDECLARED_SOURCES)
@pytest.mark.parametrize("entry", ["NamedTrainer", "named_app"])
def test_trainer_that_reads_by_name_needs_no_order(tmp_path, entry, source):
    model = encode_network(torch_apps.SquareNetwork(), source, tmp_path)

    assert_doubled(model, run_lease(tmp_path, entry, model)[1])
    reply, _ = run_lease(tmp_path, entry, model, evaluate=True)
    assert reply.evaluation.scalars == {"task": {"loss": 1.0}}


@pytest.mark.parametrize("evaluate", [False, True])
def test_app_is_called_once_in_a_lease(tmp_path, evaluate):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)
    torch_apps.named_app.call_count = 0

    run_lease(tmp_path, "named_app", model, evaluate=evaluate)

    assert torch_apps.named_app.call_count == 1


def test_tensor_order_puts_a_tied_name_between_stored_ones(tmp_path):
    stored = {"stem": np.ones((2, 2), np.float32), "a_head": np.full((2, 2), 3, np.float32)}
    model = serialize_tensors(stored, {"body": "stem"})

    _, deltas = run_lease(tmp_path, "train_by_position", model, tensor_order=SQUARE_ORDER)

    assert_doubled(model, deltas)


def test_tensor_order_with_other_names_fails_the_lease(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)

    with pytest.raises(WorkError, match="invalid_tensor_order"):
        run_lease(tmp_path, "SquareClient", model, tensor_order=("stem", "body", "head"))


@pytest.mark.parametrize("dtype", ["float32", "float16"])
@pytest.mark.parametrize("evaluate", [False, True])
def test_network_that_is_loaded_from_items_needs_its_order(tmp_path, evaluate, dtype):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)
    load_state_dict = torch.nn.Module.load_state_dict

    with pytest.raises(LomaraError, match=r"'a_head' as 'stem'.*`tensor_order`"):
        run_lease(tmp_path, "ItemsTrainer", model, evaluate=evaluate, dtype=dtype)

    assert torch.nn.Module.load_state_dict is load_state_dict
    _, deltas = run_lease(tmp_path, "ItemsTrainer", model, tensor_order=SQUARE_ORDER, dtype=dtype)
    assert_doubled(model, deltas)


def test_tensor_order_that_is_not_the_networks_fails_the_lease(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)

    with pytest.raises(LomaraError, match="`tensor_order`"):
        run_lease(tmp_path, "SquareClient", model, tensor_order=tuple(sorted(SQUARE_ORDER)))


def test_loading_one_tensor_under_two_names_is_no_swap(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)

    _, deltas = run_lease(tmp_path, "train_after_copying_stem", model)

    assert {name: delta.mean() for name, delta in deltas.items()} == {
        "stem": 1,
        "body": 0,
        "a_head": 3,
    }


def create_random_model(metadata=None):
    arrays = np.random.default_rng(0).normal(size=(2, 64)).astype(np.float32)
    return serialize_tensors(dict(zip("ab", arrays, strict=True)), metadata)


@pytest.mark.parametrize("metadata", [None, {"lomara.order": "[0,1]"}], ids=["undeclared", "wrong"])
def test_swap_that_no_call_reveals_is_found_in_the_result(tmp_path, metadata):
    with pytest.raises(LomaraError, match="`tensor_order`"):
        run_lease(
            tmp_path, "train_by_key_position", create_random_model(metadata), names=["b", "a"]
        )


@pytest.mark.parametrize("seed", range(10))
def test_large_update_in_another_order_is_no_swap(tmp_path, seed):
    model = create_random_model()

    reply, _ = run_lease(tmp_path, "train_by_own_names", model, names=["b", "a"], seed=seed)

    assert reply.update.sample_count == 5


@pytest.mark.parametrize("member_count", [1, 2])
@pytest.mark.parametrize("entry", ["train_versioned", "versioned_app"])
def test_trainer_gets_the_module_versions(tmp_path, entry, member_count):
    members = [Member(name, ("offset",)) for name in "ab"[:member_count]]
    model = encode_model(torch_apps.VersionedScale().state_dict())
    model = compose_model([model] * member_count, members)

    assert_doubled(model, run_lease(tmp_path, entry, model, members)[1])


def test_names_of_a_wrapper_have_their_own_error(tmp_path):
    model = encode_model(torch_apps.SquareNetwork().state_dict())

    with pytest.raises(WorkError, match="tensor_names"):
        run_lease(tmp_path, "train_with_wrapper", model)
