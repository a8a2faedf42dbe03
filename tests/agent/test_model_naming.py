"""Order, tied names and node IDs, as PyTorch trainers and Flower apps see them."""

import json
import pickle
from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("flwr")
torch = pytest.importorskip("torch")

import safetensors.numpy  # noqa: E402
from safetensors.torch import load_model, save_file, save_model  # noqa: E402
from support import torch_apps  # noqa: E402

from lomara.agent.training.execution import Execution  # noqa: E402
from lomara.agent.training.loading import load_trainer  # noqa: E402
from lomara.agent.training.messages import WorkRequest  # noqa: E402
from lomara.agent.work import WorkError  # noqa: E402
from lomara.aggregation import compose_model, extract_member  # noqa: E402
from lomara.client.models import Model, encode_model  # noqa: E402
from lomara.protocol.errors import LomaraError  # noqa: E402
from lomara.protocol.tasks import Member  # noqa: E402
from lomara.protocol.tensors import parse_layout, serialize_tensors, view_tensors  # noqa: E402
from lomara.protocol.tensors.naming import read_naming  # noqa: E402


def run_lease(directory: Path, entry, model, members=None, evaluate=False, **config):
    """Return the reply and the deltas. `directory` stands for one box."""
    members = members or [Member("task")]
    for member in members:
        (directory / member.task).mkdir(parents=True, exist_ok=True)
    (directory / "model.safetensors").write_bytes(model)
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "none"),
        state_directories=[str(directory / member.task) for member in members],
        members=members,
        base_versions=[0] * len(members),
        configs=[config] * len(members),
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={member.task: ["loss"] for member in members},
        encoding="native",
        work_fraction=1.0,
        train=not evaluate,
        measure_affinity=False,
        buffer_tensors=(),
    )
    reply = Execution(load_trainer(f"support.torch_apps:{entry}"), request).run()
    return reply, reply.update and view_tensors((directory / "update.safetensors").read_bytes())


def encode_network(network, source, directory):
    path = directory / "initial.safetensors"
    if source == "state_dict":
        return encode_model(network.state_dict())
    if source == "sorted":
        return encode_model(dict(sorted(network.state_dict().items())))
    if source == "save_file":
        save_file(network.state_dict(), path)
    else:
        save_model(network, path)
    return encode_model(path)


def assert_doubled(model, deltas):
    assert deltas.keys() == view_tensors(model).keys()
    for name, tensor in view_tensors(model).items():
        np.testing.assert_allclose(deltas[name], tensor, atol=1e-3)


@pytest.mark.parametrize("source", ["state_dict", "sorted", "save_file"])
@pytest.mark.parametrize("entry", ["zipping_app", "clipping_app", "private_app"])
def test_app_that_reads_by_position_gets_its_own_order(tmp_path, entry, source):
    model = encode_network(torch_apps.SquareNetwork(), source, tmp_path)
    for _ in range(2):
        assert_doubled(model, run_lease(tmp_path, entry, model, clipping_norm=1e3)[1])


@pytest.mark.parametrize("source", ["sorted", "save_file"])
@pytest.mark.parametrize("name", ["deep", "unsorted", "unsorted_normalized"])
def test_app_that_reads_unequal_shapes_by_position_trains_on_a_file(tmp_path, name, source):
    network = getattr(torch_apps, f"create_{name}_network")()
    _, deltas = run_lease(tmp_path, f"{name}_app", encode_network(network, source, tmp_path))

    for key, parameter in network.named_parameters():
        np.testing.assert_allclose(deltas[key], parameter.detach(), atol=1e-6)


def test_order_that_neither_names_nor_a_reply_reveal_gives_advice(tmp_path):
    model = encode_network(torch_apps.create_unsorted_network(), "save_file", tmp_path)
    with pytest.raises(RuntimeError, match="does not record the order"):
        run_lease(tmp_path, "checking_app", model)


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="7.174: nothing reveals the order")
def test_app_that_checks_unequal_shapes_itself_trains_on_a_file(tmp_path):
    network = torch_apps.create_unsorted_network()
    _, deltas = run_lease(tmp_path, "checking_app", encode_network(network, "save_file", tmp_path))

    for key, parameter in network.named_parameters():
        np.testing.assert_allclose(deltas[key], parameter.detach(), atol=1e-6)


def test_app_that_echoes_the_keys_confirms_no_guessed_order(tmp_path):
    model = encode_network(torch_apps.create_autoencoder(), "save_file", tmp_path)
    with pytest.raises(RuntimeError, match="does not record the order"):
        run_lease(tmp_path, "echoing_app", model)


ECHOED_ORDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.200: the shapes fit")


@pytest.mark.parametrize("source", ["state_dict", pytest.param("save_file", marks=ECHOED_ORDER)])
def test_app_that_echoes_the_keys_of_equal_shapes_updates_the_right_tensor(tmp_path, source):
    model = encode_network(torch_apps.SquareNetwork(), source, tmp_path)
    _, deltas = run_lease(tmp_path, "echoing_square_app", model)

    assert [name for name, delta in deltas.items() if delta.any()] == ["stem"]


def test_first_evaluation_of_a_file_gets_the_order_of_the_app(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)
    reply, _ = run_lease(tmp_path, "zipping_app", model, evaluate=True)

    assert reply.evaluation.scalars == {"task": {"loss": 1.0}}


def test_numpy_client_takes_a_state_dict_but_no_file_without_an_order(tmp_path):
    model = encode_network(torch_apps.SquareNetwork(), "state_dict", tmp_path)
    assert_doubled(model, run_lease(tmp_path, "SquareClient", model)[1])

    model = encode_network(torch_apps.SquareNetwork(), "save_file", tmp_path)
    with pytest.raises(LomaraError, match="does not record the order"):
        run_lease(tmp_path, "SquareClient", model)


@pytest.mark.parametrize("entry", ["config_app", "SquareClient"])
def test_flower_accepts_arrays_in_the_config(tmp_path, entry):
    model = encode_model(torch_apps.SquareNetwork().state_dict())
    reply, _ = run_lease(tmp_path, entry, model, sizes=[1, 2], rates=[0.5, 1], shapes=[[3, 3]])

    assert reply.update.sample_count == 5


def test_each_box_keeps_its_own_node_id(tmp_path):
    model = encode_model(torch_apps.SquareNetwork().state_dict())
    replies = [run_lease(tmp_path / box, "zipping_app", model)[0] for box in "aba"]
    node_ids = [reply.update.scalars["task"]["loss"] for reply in replies]

    assert node_ids[0] == node_ids[2] != node_ids[1]


@pytest.mark.parametrize(
    ("entry", "source"),
    [
        ("train_tied", "state_dict"),
        ("train_tied", "save_model"),
        ("private_tied_app", "state_dict"),
    ],
)
def test_tied_weights_are_stored_and_sent_once(tmp_path, entry, source):
    network = torch_apps.TiedNetwork()
    model = encode_network(network, source, tmp_path)
    _, deltas = run_lease(tmp_path, entry, model)

    assert len(deltas) == 2
    assert_doubled(model, deltas)
    pulled = Model("task", 0, "", model)
    torch_apps.TiedNetwork().load_state_dict(pulled.to_state_dict())
    pulled.save(tmp_path / "pulled.safetensors")
    load_model(restored := torch_apps.TiedNetwork(), tmp_path / "pulled.safetensors")
    assert torch.equal(restored.decoder.weight, network.embedding.weight)


def test_tied_name_that_the_file_does_not_record_is_dropped(tmp_path):
    state = torch_apps.TiedNetwork().state_dict()
    del state["decoder.weight"]
    model = encode_model(state)

    assert_doubled(model, run_lease(tmp_path, "train_tied", model, strict=False)[1])


def test_trainer_that_unties_weights_is_refused(tmp_path):
    with pytest.raises(WorkError, match="invalid_tensors"):
        run_lease(tmp_path, "train_untied", encode_model(torch_apps.TiedNetwork().state_dict()))


def test_members_of_a_merged_job_keep_their_order_and_ties(tmp_path):
    state = torch_apps.TiedNetwork().state_dict()
    models = [encode_model(state), encode_model({"decoder.bias": state["decoder.bias"]} | state)]
    members = [Member(name, ("decoder.bias",)) for name in "ab"]
    composed = compose_model(models, members)

    assert_doubled(composed, run_lease(tmp_path, "train_tied", composed, members)[1])
    for model, member in zip(models, members, strict=True):
        assert bytes(extract_member(composed, member, members)) == bytes(model)


@pytest.mark.parametrize("prefix", ["", "layer"])
def test_reply_is_matched_by_its_keys_in_any_order(tmp_path, prefix):
    model = encode_model({f"{prefix}{index}": torch.full((4,), index + 1.0) for index in range(12)})

    assert_doubled(model, run_lease(tmp_path, "sorting_app", model)[1])


def test_app_that_reads_one_flat_vector_gets_its_own_order(tmp_path):
    model = encode_network(torch.nn.Linear(3, 2), "save_file", tmp_path)

    assert_doubled(model, run_lease(tmp_path, "flattening_app", model)[1])


def test_numpy_client_takes_a_state_dict_whose_names_are_sorted(tmp_path):
    network = torch.nn.Sequential(*(torch.nn.Linear(4, 4, bias=False) for _ in range(2)))
    model = encode_model(network.state_dict())

    assert_doubled(model, run_lease(tmp_path, "DoublingClient", model)[1])


@pytest.mark.parametrize("library", [safetensors.torch, safetensors.numpy], ids=["torch", "numpy"])
@pytest.mark.parametrize("is_from_path", [True, False])
def test_tensors_loaded_from_a_file_record_no_order(tmp_path, library, is_from_path):
    path = tmp_path / "initial.safetensors"
    save_file(torch_apps.create_normalized_network().double().state_dict(), path)
    tensors = library.load_file(path) if is_from_path else library.load(path.read_bytes())

    with pytest.raises(LomaraError, match="does not record the order"):
        run_lease(tmp_path, "DoublingClient", encode_model(tensors))


@pytest.mark.parametrize(
    "convert", [torch.clone, torch.Tensor.numpy, lambda tensor: torch.from_numpy(tensor.numpy())]
)
def test_dictionary_made_from_a_state_dict_records_its_order(tmp_path, convert):
    state = torch_apps.SquareNetwork().state_dict()
    model = encode_model({name: convert(tensor) for name, tensor in state.items()})
    resubmitted = encode_model(Model("task", 0, "", model).to_numpy())

    assert_doubled(model, run_lease(tmp_path, "SquareClient", resubmitted)[1])


@pytest.mark.parametrize("library", [safetensors.torch, safetensors.numpy], ids=["torch", "numpy"])
@pytest.mark.parametrize("loaded_names", ["abc", "bc"])
def test_dictionary_with_loaded_tensors_keeps_its_sequence(tmp_path, library, loaded_names):
    state = {name: torch.full((2,), index + 1.0) for index, name in enumerate("bca")}
    save_file({name: state[name] for name in loaded_names}, tmp_path / "initial.safetensors")
    model = encode_model(state | library.load_file(tmp_path / "initial.safetensors"))
    members = [Member(name) for name in "xy"]
    pulled = Model(
        "x", 0, "", extract_member(compose_model([model] * 2, members), members[0], members)
    )
    torch.save(pulled.to_state_dict(), tmp_path / "pulled.pt")

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list(state))[1])
    for tensors in (pulled.to_numpy(), torch.load(tmp_path / "pulled.pt", weights_only=True)):
        assert list(tensors) == list(state)
        assert bytes(encode_model(tensors)) == bytes(model)


def test_pulled_model_with_ties_gains_no_order(tmp_path):
    network = torch.nn.ModuleDict({name: torch.nn.Linear(2, 2) for name in "cba"})
    network["b"].weight = network["a"].weight
    pulled = Model("task", 0, "", encode_network(network, "save_model", tmp_path))

    with pytest.raises(LomaraError, match="does not record the order"):
        run_lease(tmp_path, "DoublingClient", encode_model(pulled.to_state_dict()))


def test_unpickled_arrays_record_their_order(tmp_path):
    arrays = {name: x.numpy() for name, x in torch_apps.SquareNetwork().state_dict().items()}
    model = encode_model(pickle.loads(pickle.dumps(arrays, protocol=5)))

    assert_doubled(model, run_lease(tmp_path, "SquareClient", model)[1])


def create_mixed_arrays(names):
    """Every layout stores "b" first, because its items are the largest."""
    arrays = {"a": np.full(2, 1, np.float32), "b": np.full(2, 2, np.float64)}
    return {name: arrays[name] for name in names}


def load_in_order(names):
    """Return one of the random orders of safetensors.torch.load. The network's is "abc"."""
    state = {name: torch.full((2,), index + 1.0) for index, name in enumerate("abc")}
    loaded = safetensors.torch.load(safetensors.torch.save(state))
    return {name: loaded[name] for name in names}


@pytest.mark.parametrize("names", ["ab", "ba"])
def test_dictionary_with_mixed_dtypes_keeps_its_order(tmp_path, names):
    model = encode_model(create_mixed_arrays(names))

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list(names))[1])
    assert list(Model("task", 0, "", model).to_numpy()) == list(names)


def test_earlier_submission_in_layout_order_trains_in_that_order(tmp_path):
    model = serialize_tensors(create_mixed_arrays("ba"))

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=["b", "a"])[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.305: stored like a file")
def test_earlier_submission_in_layout_order_is_pulled_in_that_order():
    model = serialize_tensors(create_mixed_arrays("ba"))

    assert list(Model("task", 0, "", model).to_numpy()) == ["b", "a"]


def test_unconfirmed_order_is_in_the_entry_that_earlier_releases_read():
    assert parse_layout(encode_model(load_in_order("bca"))).metadata["lomara.order"] == "[1,2,0]"


@pytest.mark.parametrize("convert", [Model.to_numpy, Model.to_state_dict])
@pytest.mark.parametrize("replaced_names", ["", "a"])
def test_copy_of_a_pulled_dictionary_confirms_no_order(tmp_path, convert, replaced_names):
    pulled = convert(Model("task", 0, "", encode_model(load_in_order("bca"))))
    model = encode_model({**pulled, **{name: torch.ones(2) for name in replaced_names}})

    with pytest.raises(LomaraError, match="does not record the order"):
        run_lease(tmp_path, "DoublingClient", model)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.307: like a network's tensors")
def test_copies_of_pulled_tensors_confirm_no_order():
    pulled = Model("task", 0, "", encode_model(load_in_order("bca"))).to_numpy()
    model = encode_model({name: array.copy() for name, array in pulled.items()})

    assert not read_naming(parse_layout(model)).is_ordered


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.308: like a chosen order")
def test_random_order_of_a_loader_does_not_change_the_digest():
    assert bytes(encode_model(load_in_order("bca"))) == bytes(encode_model(load_in_order("cab")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.308: like a chosen order")
def test_random_order_of_a_loader_does_not_reach_a_trainer(tmp_path):
    model = encode_model(load_in_order("bca"))

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list("abc"))[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.306: earlier releases trust it")
def test_order_stays_unconfirmed_in_the_entries_that_earlier_releases_keep():
    model = encode_model(load_in_order("bca"))
    entries = {key: x for key, x in parse_layout(model).metadata.items() if key == "lomara.order"}

    assert not read_naming(parse_layout(serialize_tensors(view_tensors(model), entries))).is_ordered


def test_file_stored_in_network_order_trains_in_that_order(tmp_path):
    entries = {
        name: {"dtype": "F32", "shape": [1], "data_offsets": [4 * index, 4 * index + 4]}
        for index, name in enumerate("bca")
    }
    header = json.dumps(entries).encode().ljust(256)
    model = len(header).to_bytes(8, "little") + header + np.float32([1, 2, 3]).tobytes()

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list("bca"))[1])


def test_file_whose_last_layer_is_tied_trains_in_network_order(tmp_path):
    stored = {"embed": np.float32([1]), "mid": np.float32([2])}
    model, names = serialize_tensors(stored, {"head": "embed"}), [*stored, "head"]

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=names)[1])


def test_sorted_dictionary_whose_middle_layer_is_tied_keeps_its_order(tmp_path):
    state = dict.fromkeys("ab", torch.ones(2)) | {"c": torch.full((2,), 2.0)}
    model = encode_model(state)

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list(state))[1])


@pytest.mark.xfail(strict=True, raises=WorkError, reason="7.309: like a tied last layer")
def test_file_whose_middle_layer_is_tied_trains_in_network_order(tmp_path):
    stored = {"embed": np.float32([1]), "mid": np.float32([2])}
    model, names = serialize_tensors(stored, {"head": "embed"}), ["embed", "head", "mid"]

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=names)[1])


@pytest.mark.xfail(strict=True, raises=LomaraError, reason="7.310: like a copy of the pull")
def test_pulled_tensors_in_a_dictionary_of_the_network_record_its_order(tmp_path):
    pulled = Model("task", 0, "", encode_model(load_in_order("bca"))).to_state_dict()
    model = encode_model({name: torch.ones(2) for name in "cab"} | pulled)

    assert_doubled(model, run_lease(tmp_path, "DoublingClient", model)[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.311: the order is now stored")
@pytest.mark.parametrize("names", ["ab", "ba"])
def test_digest_equals_that_of_an_earlier_sdk(names):
    arrays = create_mixed_arrays(names)

    assert bytes(encode_model(arrays)) == bytes(serialize_tensors(arrays))


def create_file_in_order(names):
    entries = {
        name: {"dtype": "F32", "shape": [1], "data_offsets": [4 * index, 4 * index + 4]}
        for index, name in enumerate(names)
    }
    header, values = json.dumps(entries).encode().ljust(256), np.arange(len(names), dtype="<f4") + 1
    return len(header).to_bytes(8, "little") + header + values.tobytes()


@pytest.mark.parametrize("convert", [Model.to_numpy, Model.to_state_dict])
def test_pull_keeps_the_stored_order_of_a_file_without_confirming_it(tmp_path, convert):
    model = encode_model(dict(convert(Model("task", 0, "", create_file_in_order("bca")))))

    assert_doubled(model, run_lease(tmp_path, "train_by_position", model, names=list("bca"))[1])
    assert not read_naming(parse_layout(model)).is_ordered


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.337: a merge sorts the names")
def test_merged_file_trains_in_its_stored_order(tmp_path):
    members = [Member(name, ("a",)) for name in "xy"]
    model = compose_model([create_file_in_order("ba")] * 2, members)
    _, deltas = run_lease(tmp_path, "train_by_position", model, members, names=list("ba"))

    assert_doubled(model, deltas)


@pytest.mark.xfail(strict=True, raises=LomaraError, reason="7.304: like a converted file")
def test_numpy_client_takes_loaded_tensors_with_a_new_head(tmp_path):
    model = encode_model(load_in_order("bc") | {"a": torch.ones(2)})

    assert_doubled(model, run_lease(tmp_path, "DoublingClient", model)[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.356: like a chosen order")
def test_new_head_does_not_confirm_the_random_order_of_a_loader():
    model = encode_model(load_in_order("bca") | {"head": torch.ones(2)})

    assert not read_naming(parse_layout(model)).is_ordered


@pytest.mark.xfail(strict=True, raises=LomaraError, reason="7.336: a writer may have chosen it")
def test_numpy_client_takes_the_pull_of_a_file_stored_in_network_order(tmp_path):
    model = encode_model(Model("task", 0, "", create_file_in_order("bca")).to_state_dict())

    assert_doubled(model, run_lease(tmp_path, "DoublingClient", model)[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.336: a pull sorts these files")
@pytest.mark.parametrize(("dtype", "ties"), [(np.float64, {}), (np.float32, {"head": "embed"})])
def test_pull_of_a_library_file_has_the_order_that_trainers_get(dtype, ties):
    arrays = {"embed": np.ones(1, np.float32), "mid": np.ones(1, dtype)}
    model = encode_model(safetensors.numpy.save(arrays, ties or None))
    expected_names = ["embed", "mid", "head"] if ties else ["mid", "embed"]

    assert list(Model("task", 0, "", model).to_numpy()) == expected_names
