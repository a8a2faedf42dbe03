"""Models, settings and paths that the SDK converts or refuses before it sends a request."""

import sys
from collections.abc import Mapping
from decimal import Decimal

import numpy as np
import pytest
from support.mock_coordinators import create_spec

from lomara.client.bundles import Bundles
from lomara.client.models import Model, encode_model
from lomara.client.specs import convert_changes, load_spec
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors.naming import TensorNaming, drop_tied_tensors


def test_tensors_that_are_loaded_on_access_are_not_tied():
    torch = pytest.importorskip("torch")

    class LazyTensors(Mapping):
        """Like an allocator, it reuses the memory of a tensor that was freed."""

        def __init__(self):
            self._buffers = []

        def __getitem__(self, name):
            # Besides the list, only this call refers to a free buffer.
            free = (x for x in range(len(self._buffers)) if sys.getrefcount(self._buffers[x]) == 2)
            if (index := next(free, -1)) == -1:
                self._buffers.append(np.empty(4, np.float32))
            self._buffers[index][:] = "fedcba".index(name)
            return torch.from_numpy(self._buffers[index])

        def __iter__(self):
            return iter("fedcba")

        def __len__(self):
            return 6

    tensors = Model("task", 0, "", encode_model(LazyTensors())).to_numpy()

    assert [float(tensors[name][0]) for name in "fedcba"] == [0, 1, 2, 3, 4, 5]


def test_uninitialized_parameter_is_refused_by_name():
    torch = pytest.importorskip("torch")

    with pytest.raises(LomaraError, match="tensor 'weight'"):
        encode_model(torch.nn.LazyLinear(2).state_dict())


@pytest.mark.parametrize("value", [Decimal("0.1"), b"ab", bytearray(b"ab"), [Decimal(1)]])
def test_value_that_would_become_a_string_is_refused(value):
    with pytest.raises(LomaraError, match="expected a number"):
        convert_changes({"config": {"learning_rate": value}})


def test_privacy_dictionary_is_converted_and_validated():
    privacy = {"clip_norm": 1, "max_epsilon": 4}

    assert load_spec(create_spec(max_versions=2, privacy=privacy)).privacy == PrivacySpec(1, 4)
    with pytest.raises(LomaraError, match="key `evaluation_box_count`"):
        load_spec(create_spec(max_versions=2, privacy=privacy, evaluation_box_count=1))


def test_bundle_that_cannot_be_written_raises_the_error_of_the_sdk(tmp_path, monkeypatch):
    bundles = Bundles(None, None)
    monkeypatch.setattr(bundles, "read_files", lambda digest: {"trainer.py": b""})
    (tmp_path / "file").touch()

    with pytest.raises(LomaraError, match="cannot write"):
        bundles.pull_bundle("0" * 64, tmp_path / "file" / "review")


def test_bundle_that_cannot_be_read_raises_the_error_of_the_sdk(tmp_path):
    with pytest.raises(LomaraError, match="cannot read"):
        Bundles(None, None).push_bundle(tmp_path / ("x" * 300))


def test_trained_slice_of_a_tied_tensor_is_refused_with_the_cause():
    naming = TensorNaming(["weight", "bias"], {"bias": "weight"}, True, {})

    with pytest.raises(LomaraError, match="save_model records a slice as a tie"):
        drop_tied_tensors({"weight": np.zeros((2, 2)), "bias": np.zeros(2)}, naming)
