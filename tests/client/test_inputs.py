"""Models, settings and paths that the SDK converts or refuses before it sends a request."""

import sys
from collections.abc import Mapping
from decimal import Decimal

import numpy as np
import pytest
from client.test_failover import create_spec

from lomara.client.bundles import Bundles
from lomara.client.models import Model, encode_model
from lomara.client.specs import convert_changes, load_spec
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors.layout import parse_layout
from lomara.protocol.tensors.naming import TensorNaming, drop_tied_tensors, read_naming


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


def expect_failure(*values, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*values, marks=mark)


def load_saved_tensors(directory, dtypes):
    torch = pytest.importorskip("torch")
    files = pytest.importorskip("safetensors.torch")
    tensors = {name: torch.zeros(2, dtype=getattr(torch, dtype)) for name, dtype in dtypes.items()}
    files.save_file(tensors, directory / "model")
    return files.load_file(directory / "model")


def get_recorded_order(tensors):
    naming = read_naming(parse_layout(encode_model(tensors)))
    return naming.names if naming.is_ordered else None


@pytest.mark.parametrize(
    "dtypes",
    [
        "float16 float32 float32 float16",
        "float32 int64 float32",
        expect_failure("float16 float32 float16", reason="7.286: like one pretrained tensor"),
    ],
)
def test_converted_tensors_of_a_mixed_precision_file_record_no_order(tmp_path, dtypes):
    loaded = load_saved_tensors(tmp_path, dict(zip("abcd", dtypes.split(), strict=False)))

    assert get_recorded_order({name: x.float() for name, x in loaded.items()}) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.286: like a network's order")
def test_copied_tensors_of_a_mixed_precision_file_record_no_order(tmp_path):
    loaded = load_saved_tensors(tmp_path, {"a": "float16", "b": "float32", "c": "float32"})

    assert get_recorded_order({name: x.double() for name, x in loaded.items()}) is None


@pytest.mark.parametrize(
    "names",
    [
        "w b",
        "fc1.w fc2.w fc1.b fc2.b",
        "features.bias features.weight classifier.bias classifier.weight",  # After prune.remove.
    ],
)
def test_dictionary_in_the_order_of_a_network_records_it(names):
    assert get_recorded_order({name: np.zeros(1) for name in names.split()}) == names.split()


@pytest.mark.parametrize(("pretrained", "new"), [("w", "b"), ("ef", "wb")])
def test_dictionary_with_pretrained_tensors_records_its_order(tmp_path, pretrained, new):
    tensors = load_saved_tensors(tmp_path, dict.fromkeys(pretrained, "float32"))
    tensors |= {name: np.zeros(1) for name in new}

    assert get_recorded_order(tensors) == list(tensors)


@pytest.mark.parametrize(
    "names",
    [
        "stem.weight stem.bias head.weight head.bias",
        expect_failure("stem.weight head.weight", reason="7.297: like a renamed key's new index"),
    ],
)
def test_loaded_tensors_in_the_order_of_their_network_record_it(tmp_path, names):
    loaded = load_saved_tensors(tmp_path, dict.fromkeys(names.split(), "float32"))

    assert get_recorded_order({name: loaded[name] for name in names.split()}) == names.split()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.297: like a network's order")
def test_loaded_tensors_in_reverse_record_no_order(tmp_path):
    names = [f"{layer}.{leaf}" for layer in "abc" for leaf in ("weight", "bias")]
    loaded = load_saved_tensors(tmp_path, dict.fromkeys(names, "float32"))

    assert get_recorded_order(dict(loaded.popitem() for _ in names)) is None


def test_loaded_tensors_with_renamed_layers_record_no_order(tmp_path):
    names = [f"{layer}.{leaf}" for layer in "abc" for leaf in ("weight", "bias")]
    tensors = load_saved_tensors(tmp_path, dict.fromkeys(names, "float32"))
    for name in names[:4]:
        tensors[f"head.{name}"] = tensors.pop(name)

    assert get_recorded_order(tensors) is None


@pytest.mark.parametrize("library", ["safetensors.torch", "safetensors.numpy"])
def test_random_order_that_resembles_a_network_is_not_recorded(tmp_path, library):
    names = ["b.weight", "b.bias", "a.weight", "a.bias"]
    load_saved_tensors(tmp_path, dict.fromkeys(names, "float32"))
    loaded = pytest.importorskip(library).load((tmp_path / "model").read_bytes())

    assert get_recorded_order({name: loaded[name] for name in names}) is None


def test_trained_slice_of_a_tied_tensor_is_refused_with_the_cause():
    naming = TensorNaming(["weight", "bias"], {"bias": "weight"}, True, {})

    with pytest.raises(LomaraError, match="save_model records a slice as a tie"):
        drop_tied_tensors({"weight": np.zeros((2, 2)), "bias": np.zeros(2)}, naming)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.287: the file records only a name")
def test_slice_that_save_model_omits_does_not_become_the_whole_tensor(tmp_path):
    torch = pytest.importorskip("torch")
    files = pytest.importorskip("safetensors.torch")
    network = torch.nn.Linear(2, 2)
    network.bias = torch.nn.Parameter(network.weight[0])
    files.save_model(network, tmp_path / "model")

    tensors = Model("task", 0, "", encode_model(tmp_path / "model")).to_numpy()

    assert "bias" not in tensors or tensors["bias"].shape == (2,)
