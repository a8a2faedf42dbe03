import json
import mmap
import subprocess
import sys

import numpy as np
import pytest
import safetensors
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import (
    DTYPES,
    compute_digest,
    describe_model,
    description,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.dtypes import ITEM_SIZES
from lomara.protocol.tensors.layout import MAX_HEADER_BYTES

fuzz = settings(max_examples=300, deadline=None, derandomize=True, database=None)


def create_file(header: object, data: bytes = b"") -> bytes:
    text = header if isinstance(header, bytes) else json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + data


def create_entry(dtype="F32", shape=(1,), offsets=(0, 4)):
    return {"dtype": dtype, "shape": shape, "data_offsets": offsets}


def create_spec(name="a", **keys) -> TaskSpec:
    required = {"train_seconds": 1, "round_seconds": 1, "min_updates": 1}
    return TaskSpec(name=name, tenant="t", dataset="d", trainer="r", **required, **keys)


def create_model(**shapes):
    return serialize_tensors({name: np.ones(shape, np.float32) for name, shape in shapes.items()})


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("shape", [(), (0,), (2, 0, 3), (3, 5)])
def test_files_are_interchangeable_with_the_safetensors_package(dtype, shape):
    array = np.asarray(np.random.default_rng(0).random(shape) * 4).astype(DTYPES[dtype])

    [(_, loaded)] = safetensors.deserialize(bytes(serialize_tensors({"x": array})))
    viewed = view_tensors(safetensors.numpy.save({"x": array}))["x"]

    assert loaded == {"dtype": dtype, "shape": list(shape), "data": array.tobytes()}
    assert (viewed.dtype, viewed.shape, viewed.tobytes()) == (array.dtype, shape, array.tobytes())


def test_strided_and_byte_swapped_arrays_keep_their_values():
    matrix = np.arange(24, dtype=np.float32).reshape(4, 6)
    arrays = {
        "transposed": matrix.T,
        "strided": matrix[::2, ::-3],
        "fortran": np.asfortranarray(matrix),
        "broadcast": np.broadcast_to(matrix[0], (3, 6)),
        "big_endian": matrix.astype(">f4"),
    }
    zeros = serialize_tensors({name: np.zeros(a.shape, np.float32) for name, a in arrays.items()})

    for data in (serialize_tensors(arrays), encode_update(zeros, arrays).data):
        for name, actual in view_tensors(data).items():
            np.testing.assert_array_equal(actual, arrays[name])


def test_views_of_an_mmap_share_its_memory_and_are_aligned():
    data = serialize_tensors({"a": np.ones(3, np.int8), "b": np.ones(3), "c": np.ones(3, "f2")})
    mapping = mmap.mmap(-1, len(data))
    mapping[:] = data

    views = view_tensors(mapping)
    mapping[-1] = 7

    assert views["a"].tolist() == [1, 1, 7]
    assert all(view.flags.aligned for view in views.values())


def test_digest_is_xxh3_128_of_the_concatenation():
    assert compute_digest() == "99aa06d3014798d86001c324468d497f"
    assert compute_digest(b"ab", memoryview(b"c")) == compute_digest(b"abc")


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"", "has 0 bytes"),
        (b"\xff" * 16, "declares a header"),
        (create_file(b"\xff\xfe"), "malformed header"),
        (create_file([]), "malformed header"),
        (create_file(b'{"x":' + b"[" * 100_000), "malformed header"),
        (create_file({"__metadata__": {"key": 1}}), "malformed header"),
        (create_file({"x": create_entry()}, b"123"), "its header describes"),
        (create_file({"x": create_entry()}, b"12345"), "its header describes"),
        (create_file({"x": create_entry(shape=[2])}, b"1234"), "'x' spans 4 bytes"),
        (create_file({"x": create_entry(shape=[-1])}, b"1234"), "tensor 'x'"),
        (create_file({"x": create_entry(shape=[1] * 33)}, b"1234"), "tensor 'x'"),
        (create_file({"x": create_entry(offsets=[4, 8])}, bytes(8)), "'x' starts at"),
        (create_file({"x": create_entry(), "y": create_entry()}, b"1234"), "'y' starts at"),
        (create_file({"x": create_entry("F4")}, b"1234"), "'x' has unsupported dtype 'F4'"),
        (create_file({"x": create_entry("U8", [0, 2**40, 2**40], [0, 0])}), "the limit is"),
        (create_file({"x" * 2000: create_entry()}, b"1234"), "the limit is"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_file_is_refused_with_the_cause(data, expected):
    with pytest.raises(LomaraError, match=expected):
        parse_layout(data)


def test_header_past_the_limit_is_refused():
    with pytest.raises(LomaraError) as caught:
        parse_layout(create_file(b"{}".ljust(MAX_HEADER_BYTES)))
    assert caught.value.code == "too_large"


def check_refused_or_read_correctly(data: bytes) -> None:
    try:
        views = view_tensors(data)
    except LomaraError:
        return
    expected = {name: bytes(tensor["data"]) for name, tensor in safetensors.deserialize(data)}
    assert {name: view.tobytes() for name, view in views.items()} == expected


@pytest.mark.slow
@fuzz
@given(st.lists(st.tuples(st.integers(0, 10**6), st.binary(max_size=3)), max_size=3))
def test_mutated_file_is_refused_or_read_correctly(mutations):
    data = bytearray(serialize_tensors({"a": np.ones((2, 3)), "b": np.ones(4, "i2")}, {"k": "v"}))
    for position, replacement in mutations:
        start = position % len(data)
        data[start : start + 1] = replacement
    check_refused_or_read_correctly(bytes(data))


numbers = st.integers(0, 4) | st.sampled_from([-1, 2**31, 2**48, 2**64, 1.5, None, "1", True])
entries = st.builds(
    create_entry,
    st.sampled_from(["U8", "F16", "BOOL", "f32", None]),
    st.lists(numbers, max_size=3),
    st.lists(numbers, min_size=1, max_size=3),
)


@fuzz
@given(st.dictionaries(st.text(max_size=3), entries, max_size=3), st.binary(max_size=4))
def test_generated_header_is_refused_or_read_correctly(header, data):
    check_refused_or_read_correctly(create_file(header, data))


@pytest.mark.parametrize("encoding", ["native", "bfloat16", "int8"])
def test_described_update_size_is_the_encoded_size(encoding):
    model = serialize_tensors({"w": np.full(5000, 2, np.float32), "count": np.array(1000)})

    info = describe_model(model, create_spec(encoding=encoding))

    assert info.update_bytes == len(encode_update(model, view_tensors(model), encoding).data)
    assert (info.parameter_count, info.norm) == (5001, pytest.approx(2 * 5000**0.5))


@pytest.mark.parametrize("ties", [{"input": "head.weight"}, {"head.copy": "body"}])
def test_tie_between_head_and_trunk_is_refused(ties):
    tensors = {name: np.zeros(2, np.float32) for name in ("body", "head.weight")}
    spec = create_spec(merge_family="f", head_tensors=("head.*",))

    with pytest.raises(LomaraError, match=r"ties head tensor 'head\.\w+' to trunk.*`head_tensors`"):
        describe_model(serialize_tensors(tensors, ties), spec)


def test_ties_within_the_head_and_within_the_trunk_are_accepted():
    tensors = {name: np.zeros(2, np.float32) for name in ("body", "head.weight")}
    model = serialize_tensors(tensors, {"input": "body", "head.copy": "head.weight"})

    info = describe_model(model, create_spec(merge_family="f", head_tensors=("head.*",)))

    assert (info.parameter_count, info.warnings) == (4, ())


def test_trunk_signature_depends_only_on_the_trunk():
    spec = create_spec(merge_family="f", head_tensors=("head*",))
    first, other_head, other_trunk = (
        describe_model(create_model(trunk=trunk, head=head), spec).trunk_signature
        for trunk, head in ((4, 2), (4, 3), (5, 2))
    )
    assert first == other_head != other_trunk


@pytest.mark.parametrize(
    ("model", "head_tensors", "expected"),
    [
        (serialize_tensors({"w": np.array([1, np.nan], "f4")}), ("w",), "'w' has NaN"),
        (b"PK\x03\x04 a zip archive from torch.save", ("w",), "not a valid safetensors"),
        (create_file(b"{}".ljust(5 << 20)), ("w",), "the model's header has"),
        (create_model(empty=0), ("empty",), "no parameters"),
        (create_model(__scales__=1), ("w",), "is reserved"),
        (create_model(w=1), (), "needs at least one head_tensors"),
        (create_model(w=1), ("haed",), "'haed' matches no tensor"),
        (create_model(w=1), ("*",), "no trunk"),
        (create_model(**{"a/w": 1, "w": 1}), ("w",), "'a/w' has the merged name"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_model_is_refused_with_the_cause(model, head_tensors, expected):
    with pytest.raises(LomaraError, match=expected):
        describe_model(model, create_spec(merge_family="f", head_tensors=head_tensors))


def test_model_past_the_size_limit_is_refused(monkeypatch):
    monkeypatch.setattr(description, "MAX_MODEL_BYTES", 1000)
    with pytest.raises(LomaraError, match="the limit is 1000"):
        describe_model(create_model(w=1000), create_spec())


@pytest.mark.parametrize("dtype", DTYPES)
def test_declared_item_size_matches_the_dtype(dtype):
    assert ITEM_SIZES[dtype] == DTYPES[dtype].itemsize


def test_sdk_checks_a_bfloat16_file_without_importing_ml_dtypes(tmp_path):
    path = tmp_path / "model.safetensors"
    path.write_bytes(serialize_tensors({"x": np.ones(3, DTYPES["BF16"])}))
    script = (
        "import sys; from lomara.client.models import encode_model; encode_model(sys.argv[1]); "
        "assert 'ml_dtypes' not in sys.modules"
    )

    subprocess.run([sys.executable, "-c", script, path], check=True)
