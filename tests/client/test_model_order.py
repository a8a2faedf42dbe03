"""Which models declare an order and ties, and that pulls, merges and splits copy them."""

import json

import numpy as np
import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402

from lomara.aggregation import compose_model, extract_member  # noqa: E402
from lomara.client.models import Model, encode_model  # noqa: E402
from lomara.protocol.tasks import Member  # noqa: E402
from lomara.protocol.tensors import parse_layout, serialize_tensors  # noqa: E402
from lomara.protocol.tensors.declaration import create_initial_metadata, record_orders  # noqa: E402
from lomara.protocol.tensors.layout import replace_metadata  # noqa: E402
from lomara.protocol.tensors.naming import read_naming  # noqa: E402

MEMBERS = [Member(name, ("head.*",)) for name in ("x", "y")]


def create_network():
    """`decoder` is tied to `stem`, and the names are not sorted."""
    names = ("stem", "decoder", "head")
    network = torch.nn.ModuleDict([(name, torch.nn.Linear(2, 2)) for name in names])
    network["decoder"].weight = network["stem"].weight
    return network


def get_naming(model):
    """Return the names, the ties and whether the order is declared."""
    return read_naming(parse_layout(model))[:3]


def create_version(source, tensor_order=None):
    """Return version 0 as a coordinator stores it, and the submission's warnings."""
    model = encode_model(source)
    entries, warnings = create_initial_metadata(parse_layout(model), tensor_order)
    return Model("task", 0, "", memoryview(b"".join(replace_metadata(model, entries)))), warnings


def create_file_in_order(names):
    entries = {
        name: {"dtype": "F32", "shape": [1], "data_offsets": [4 * index, 4 * index + 4]}
        for index, name in enumerate(names)
    }
    header = json.dumps(entries).encode().ljust(256)
    return len(header).to_bytes(8, "little") + header + bytes(4 * len(names))


@pytest.mark.parametrize(
    "convert",
    [
        lambda loaded: loaded,
        lambda loaded: {name: tensor.double() for name, tensor in loaded.items()},
        lambda loaded: dict(reversed(loaded.items())),
        lambda loaded: loaded | {"head": torch.ones(2)},
        lambda loaded: create_version(loaded)[0].to_state_dict(),
        lambda loaded: {x: y.copy() for x, y in create_version(loaded)[0].to_numpy().items()},
    ],
    ids=["loaded", "converted", "reversed", "extended", "pulled", "copied"],
)
def test_plain_dictionary_keeps_its_sequence_and_declares_no_order(convert):
    tensors = {"a": torch.ones(2).half(), "b": torch.ones(2), "c": torch.ones(2).half()}
    source = convert(safetensors.torch.load(safetensors.torch.save(tensors)))

    assert get_naming(encode_model(source)) == (list(source), {}, False)


@pytest.mark.parametrize("convert", [Model.to_numpy, Model.to_state_dict])
@pytest.mark.parametrize("is_state_dict", [True, False])
def test_pulled_dictionary_is_submitted_as_the_same_model(convert, is_state_dict):
    state = create_network().state_dict()
    pulled, warnings = create_version(state if is_state_dict else dict(state))

    assert bytes(encode_model(convert(pulled))) == bytes(pulled.content)
    ties = {"decoder.weight": "stem.weight"}
    assert (get_naming(pulled.content), warnings) == ((list(state), ties, is_state_dict), [])


def test_edit_of_a_pulled_tensor_ends_its_tie():
    state = create_version(create_network().state_dict())[0].to_state_dict()
    state["decoder.weight"] += 1

    pulled = create_version(state)[0].to_state_dict()

    assert all(torch.equal(pulled[name], state[name]) for name in state)


def test_load_with_assign_does_not_affect_later_loads():
    state = create_network().state_dict()
    create_network().load_state_dict(state, assign=True)
    network = create_network()

    network.load_state_dict(create_version(state)[0].to_state_dict())

    assert network["decoder"].weight is network["stem"].weight


def test_pulled_file_loads_with_safetensors(tmp_path):
    network, restored, path = create_network(), create_network(), tmp_path / "model.safetensors"
    pulled = create_version(network.state_dict())[0]
    pulled.save(path)

    safetensors.torch.load_model(restored, path)
    safetensors.torch.save_file(pulled.to_state_dict(), tmp_path / "untied.safetensors")

    assert torch.equal(restored["decoder"].weight, network["stem"].weight)
    assert safetensors.safe_open(path, "pt").metadata()["format"] == "pt"


@pytest.mark.parametrize("tensor_order", [None, ["head.w", "a", "z"]])
def test_merge_and_split_keep_the_order_of_a_file(tensor_order):
    model = create_version(create_file_in_order(["z", "head.w", "a"]), tensor_order)[0].content

    extracted = extract_member(compose_model([model] * 2, MEMBERS), MEMBERS[1], MEMBERS)

    expected = (tensor_order or ["z", "head.w", "a"], {}, bool(tensor_order))
    assert get_naming(compose_model([extracted], MEMBERS[1:])) == expected


def test_changed_order_of_one_member_is_recorded_for_that_member():
    state = dict(create_network().state_dict())
    merged = compose_model([encode_model(state)] * 2, MEMBERS)
    orders = {"y": tuple(reversed(state))}

    changed = record_orders(merged, MEMBERS, orders)

    first, second = (get_naming(extract_member(changed, member, MEMBERS)) for member in MEMBERS)
    ties = {"decoder.weight": "stem.weight"}
    assert (first, second) == ((list(state), ties, False), (list(orders["y"]), ties, True))
    assert record_orders(changed, MEMBERS, orders) is changed


def test_free_form_metadata_is_kept_and_is_no_tie(tmp_path):
    network, text = create_network(), {"best_layer": "head.weight", "log.first": "stem.bias"}
    safetensors.torch.save_model(network, tmp_path / "model", dict(text))

    pulled, warnings = create_version(tmp_path / "model")

    extracted = extract_member(compose_model([pulled.content] * 2, MEMBERS), MEMBERS[0], MEMBERS)
    for model in (pulled.content, extracted):
        names, ties, _ = get_naming(model)
        assert (set(names), ties) == (set(network.state_dict()), {"stem.weight": "decoder.weight"})
        assert text.items() <= parse_layout(model).metadata.items()
    assert "'best_layer', 'log.first' names a tensor and stays text" in warnings[1]


def test_submission_names_a_tie_that_may_be_a_slice(tmp_path):
    network = create_network()
    network["decoder"].weight = torch.nn.Parameter(network["stem"].weight[:1])
    safetensors.torch.save_model(network, tmp_path / "model")

    (warning,) = create_version(tmp_path / "model")[1]

    assert "'decoder.weight'" in warning and "slice" in warning
    assert create_version(network.state_dict())[0].to_numpy()["decoder.weight"].shape == (1, 2)


@pytest.mark.parametrize(
    ("metadata", "expected"),
    [
        ({}, (["b", "a"], {}, False)),
        ({"c": "a"}, (["b", "a", "c"], {"c": "a"}, False)),
        ({"c": "a", "lomara.order": "[2,0,1]"}, (["c", "a", "b"], {"c": "a"}, True)),
        ({"lomara.order": "[0,1]", "lomara.unconfirmed_order": "x"}, (["a", "b"], {}, False)),
    ],
)
def test_model_of_an_earlier_release_keeps_its_order_and_ties(metadata, expected):
    model = serialize_tensors({"a": np.ones(2, np.float32), "b": np.ones(2)}, metadata)

    assert get_naming(model) == expected
    assert list(Model("task", 0, "", model).to_numpy()) == expected[0]
