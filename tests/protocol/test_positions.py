"""The uses of values() that a model without a declared order allows."""

import copy
import io

import numpy as np
import pytest

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.naming import TensorNaming
from lomara.trainer import Model


def create_model(names="ab", is_ordered=False):
    naming = TensorNaming(list(names), {}, is_ordered, {})
    return Model.from_stored({name: np.ones(2) for name in names}, naming)


def unpack_values(model):
    first, second = model.values()
    return first, second


def append_sizes(model):
    sizes = []
    for array in model.values():
        assert array.ndim == 1
        sizes.append(len(array))
    return sizes


def loop_over_pairs(model):
    for step, array in zip((1, 2), model.values(), strict=True):
        array += step
    return model


@pytest.mark.parametrize(
    "read_model",
    [
        unpack_values,
        loop_over_pairs,
        lambda model: list(model.values()),
        lambda model: list(reversed(model.values())),
        lambda model: [*model.values()],
        lambda model: dict(enumerate(model.values())),
        lambda model: list(model.copy().values()),
        lambda model: dict(zip(sorted(model, reverse=True), model.values(), strict=True)),
        lambda model: list(copy.deepcopy(model).values()),
    ],
)
def test_values_are_a_sequence_only_in_a_declared_order(read_model):
    assert len(read_model(create_model(is_ordered=True))) == 2
    with pytest.raises(LomaraError, match="`tensor_order`"):
        read_model(create_model())


def test_loop_over_values_needs_no_order():
    model = create_model()

    for _ in range(100):  # The interpreter rewrites the instructions of a frequent loop.
        for array in model.values():
            array += [float(extent) for extent in array.shape]

    assert sum(array.sum() for array in model.values()) == 4 * 201
    assert {array.dtype for array in model.values()} == {np.dtype(np.float64)}


@pytest.mark.parametrize("is_state_dict", [False, True])
@pytest.mark.parametrize(
    ("read_model", "expected"),
    [
        (append_sizes, [2, 2]),
        (lambda model: [len(array) for array in model.values()], [2, 2]),
        (lambda model: next(iter(model.values())).shape, (2,)),
        (lambda model: list(dict(zip(model, model.values(), strict=True))), ["a", "b"]),
        (lambda model: list(dict(zip(model.keys(), model.values(), strict=True))), ["a", "b"]),
    ],
)
def test_trainer_that_reads_by_name_can_use_values(read_model, expected, is_state_dict):
    model = create_model()
    if is_state_dict:
        pytest.importorskip("torch")
        model = model.to_state_dict()

    assert read_model(model) == expected


@pytest.mark.parametrize("copy_tensors", [copy.copy, copy.deepcopy, lambda tensors: tensors.copy()])
def test_copy_of_a_state_dict_has_no_order_either(copy_tensors):
    pytest.importorskip("torch")

    with pytest.raises(LomaraError, match="`tensor_order`"):
        list(copy_tensors(create_model().to_state_dict()).values())


def train_by_position(model):
    """Right only if the model's first name is `encoder`."""
    encoder, decoder = (model[name] for name in model)
    return {"encoder": encoder + 1, "decoder": decoder + 2}


def train_by_name(model):
    tensors = {name: model[name] for name in model}
    return {"encoder": tensors["encoder"] + 1, "decoder": tensors["decoder"] + 2}


def test_positions_from_the_keys_make_the_calls_of_reading_by_name():
    """The reason for a stated limit: no rule can refuse only the first of these trainers."""

    class RecordingModel(dict):
        def __iter__(self):
            for name in super().__iter__():
                calls.append(("next", name))
                yield name

        def __getitem__(self, name):
            calls.append(("getitem", name))
            return super().__getitem__(name)

    traces = []
    for train in (train_by_position, train_by_name):
        calls = []
        result = train(RecordingModel(decoder=np.zeros(2), encoder=np.ones(2)))
        traces.append((calls, list(result)))

    assert traces[0] == traces[1]


def test_single_tensor_needs_no_order():
    (array,) = create_model("a").values()

    assert array.shape == (2,)


def test_state_dict_without_an_order_can_be_saved_and_loaded():
    torch = pytest.importorskip("torch")
    file = io.BytesIO()

    torch.save(create_model().to_state_dict(), file)

    assert list(torch.load(io.BytesIO(file.getvalue()), weights_only=True)) == ["a", "b"]
