import numpy as np
import pytest

from lomara.client.models import Model, encode_model
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import DTYPES

torch = pytest.importorskip("torch")


def round_trip(state_dict: dict[str, object]) -> dict[str, object]:
    return Model("task", 0, "", encode_model(state_dict)).to_state_dict()


@pytest.mark.parametrize("dtype_name", [dtype.name for dtype in DTYPES.values()])
def test_every_dtype_and_shape_survives(dtype_name: str) -> None:
    matrix = torch.tensor([[1.0, 2.0, 4.0], [8.0, 0.5, 16.0]]).to(getattr(torch, dtype_name))
    expected = {
        "matrix": matrix,
        "transposed": matrix.T,
        "strided": matrix[:, ::2],
        "one_strided_element": matrix[:1, 1],
        "scalar": matrix[0, 1],
        "empty": matrix[:0],
        "broadcast": matrix[:1].expand(3, 3),
    }

    actual = round_trip(expected)

    assert actual.keys() == expected.keys()
    for name, tensor in expected.items():
        assert (actual[name].dtype, actual[name].shape) == (tensor.dtype, tensor.shape)
        assert actual[name].tolist() == tensor.tolist()


def test_module_with_tied_weights_and_batch_norm_loads_its_own_state() -> None:
    def create_module() -> object:
        layers = [torch.nn.Linear(3, 3), torch.nn.BatchNorm1d(3), torch.nn.Linear(3, 3)]
        layers[2].weight = layers[0].weight
        return torch.nn.Sequential(*layers)

    source, target = create_module(), create_module()
    source(torch.arange(12.0).reshape(4, 3))

    target.load_state_dict(round_trip(source.state_dict(keep_vars=True)))

    for name, expected in source.state_dict().items():
        assert torch.equal(target.state_dict()[name], expected)


def test_numpy_arrays_and_tensors_can_be_mixed() -> None:
    actual = round_trip({"array": np.float32(2), "tensor": torch.tensor([1 + 2j]).conj()})

    assert (actual["array"].item(), actual["tensor"].item()) == (2, 1 - 2j)


@pytest.mark.parametrize(
    "value",
    [torch.zeros(2, dtype=torch.complex128), torch.eye(2).to_sparse(), {"step": 1}],
    ids=["complex128", "sparse", "extra_state"],
)
def test_unsupported_entry_is_refused_by_name(value: object) -> None:
    with pytest.raises(LomaraError, match="'entry'"):
        encode_model({"entry": value})
