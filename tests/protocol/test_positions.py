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


def append_values(model):
    arrays = []
    for array in model.values():
        array += 1
        arrays.append(array)
    return arrays


def loop_over_pairs(model):
    for step, array in zip((1, 2), model.values(), strict=True):
        array += step
    return model


@pytest.mark.parametrize(
    "read_model",
    [
        unpack_values,
        append_values,
        loop_over_pairs,
        lambda model: list(model.values()),
        lambda model: list(reversed(model.values())),
        lambda model: [*model.values()],
        lambda model: dict(enumerate(model.values())),
        lambda model: [array.ravel() for array in model.values()],
        lambda model: [array for array in model.values() if array.ndim],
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


def test_single_tensor_needs_no_order():
    (array,) = create_model("a").values()

    assert array.shape == (2,)


def test_state_dict_without_an_order_can_be_saved_and_loaded():
    torch = pytest.importorskip("torch")
    file = io.BytesIO()

    torch.save(create_model().to_state_dict(), file)

    assert list(torch.load(io.BytesIO(file.getvalue()), weights_only=True)) == ["a", "b"]
