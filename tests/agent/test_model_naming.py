"""Order, tied names and node IDs, as PyTorch trainers and Flower apps see them."""

import pytest

pytest.importorskip("flwr")
torch = pytest.importorskip("torch")

from safetensors.torch import load_model  # noqa: E402
from support import torch_apps  # noqa: E402
from support.torch_leases import assert_doubled, encode_network, run_lease  # noqa: E402

from lomara.agent.work import WorkError  # noqa: E402
from lomara.aggregation import compose_model, extract_member  # noqa: E402
from lomara.client.models import Model, encode_model  # noqa: E402
from lomara.protocol.tasks import Member  # noqa: E402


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
    tensors = {f"{prefix}{index}": torch.full((4,), index + 1.0) for index in range(12)}
    model, order = encode_model(tensors), tuple(tensors) if prefix else None

    assert_doubled(model, run_lease(tmp_path, "sorting_app", model, tensor_order=order)[1])


def test_numpy_client_takes_a_state_dict_whose_names_are_sorted(tmp_path):
    network = torch.nn.Sequential(*(torch.nn.Linear(4, 4, bias=False) for _ in range(2)))
    model = encode_model(network.state_dict())

    assert_doubled(model, run_lease(tmp_path, "DoublingClient", model)[1])
