"""PyTorch networks, and trainers and Flower apps that use them as users write them."""

import torch
from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod, fixedclipping_mod

from lomara.trainer import TrainResult


class SquareNetwork(torch.nn.Module):
    """Its tensors have one shape, and their order is neither alphabetical nor by length."""

    def __init__(self):
        super().__init__()
        for index, name in enumerate(["stem", "body", "a_head"], start=1):
            self.register_parameter(name, torch.nn.Parameter(torch.full((2, 2), float(index))))


class TiedNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = torch.nn.Embedding(100, 8)
        self.decoder = torch.nn.Linear(8, 100)
        self.decoder.weight = self.embedding.weight


def create_normalized_network():
    return torch.nn.Sequential(torch.nn.Linear(3, 4), torch.nn.BatchNorm1d(4))


def create_deep_network():
    """Its tensors differ in shape, and it has layers 2 and 10."""
    layers = [torch.nn.Linear(size, size + 1) for size in range(1, 12)]
    return torch.nn.Sequential(*layers, torch.nn.BatchNorm1d(12))


def create_unsorted_network():
    return torch.nn.ModuleDict([("stem", torch.nn.Linear(2, 3)), ("head", torch.nn.Linear(3, 1))])


def create_unsorted_normalized_network():
    """Two layers have equal shapes, one is nested, and one has buffers and a scalar."""
    layers = [torch.nn.Linear(3, 3), create_normalized_network(), torch.nn.Linear(3, 3)]
    return torch.nn.ModuleDict(zip(("stem", "body", "head"), layers, strict=True))


def load_arrays(network, arrays):
    names = network.state_dict()
    network.load_state_dict({k: torch.tensor(v) for k, v in zip(names, arrays, strict=True)})
    return network


@torch.no_grad()
def double_parameters(network):
    for parameter in network.parameters():
        parameter *= 2
    return network


def create_app(network_type, mods=()):
    app = ClientApp()

    def load_network(message):
        return load_arrays(network_type(), message.content["arrays"].to_numpy_ndarrays())

    @app.train(mods=list(mods))
    def train(message: Message, context: Context) -> Message:
        arrays = ArrayRecord(double_parameters(load_network(message)).state_dict())
        metrics = MetricRecord({"num-examples": 5, "loss": context.node_id})
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    @app.evaluate()
    def evaluate(message: Message, context: Context) -> Message:
        loss = next(load_network(message).parameters()).mean().item()
        metrics = MetricRecord({"num-examples": 5, "loss": loss})
        return Message(RecordDict({"metrics": metrics}), reply_to=message)

    return app


def create_autoencoder():
    """Its layers have the same shapes, and their order is not that of their names."""
    return torch.nn.ModuleDict([(name, torch.nn.Linear(2, 2)) for name in ("encoder", "decoder")])


echoing_app = ClientApp()


@echoing_app.train()
def train_and_echo_keys(message: Message, context: Context) -> Message:
    record = message.content["arrays"]
    tensors = load_arrays(create_autoencoder(), record.to_numpy_ndarrays()).state_dict().values()
    arrays = ArrayRecord({key: Array(x) for key, x in zip(record, tensors, strict=True)})
    metrics = MetricRecord({"num-examples": 5})
    return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)


echoing_square_app = ClientApp()


@echoing_square_app.train()
def train_stem_and_echo_keys(message: Message, context: Context) -> Message:
    record = message.content["arrays"]
    state = load_arrays(SquareNetwork(), record.to_numpy_ndarrays()).state_dict()
    state["stem"] += 1
    return create_reply(message, dict(zip(record, state.values(), strict=True)))


checking_app = ClientApp()


@checking_app.train()
def train_after_checking_shapes(message: Message, context: Context) -> Message:
    """Its error names no tensor."""
    network = create_unsorted_network()
    arrays = message.content["arrays"].to_numpy_ndarrays()
    if [array.shape for array in arrays] != [x.shape for x in network.state_dict().values()]:
        raise RuntimeError("unexpected shapes")
    tensors = double_parameters(load_arrays(network, arrays)).state_dict()
    metrics = MetricRecord({"num-examples": 5})
    content = RecordDict({"arrays": ArrayRecord(tensors), "metrics": metrics})
    return Message(content, reply_to=message)


zipping_app = create_app(SquareNetwork)
deep_app = create_app(create_deep_network)
unsorted_app = create_app(create_unsorted_network)
unsorted_normalized_app = create_app(create_unsorted_normalized_network)
clipping_app = create_app(SquareNetwork, [fixedclipping_mod])
private_app = create_app(SquareNetwork, [LocalDpMod(1e3, 1e-6, 1.0, 1e-5)])
private_tied_app = create_app(TiedNetwork, [LocalDpMod(1e3, 1e-6, 1.0, 1e-5)])


class SquareClient(NumPyClient):
    def fit(self, parameters, config):
        network = double_parameters(load_arrays(SquareNetwork(), parameters))
        return [tensor.numpy() for tensor in network.state_dict().values()], 5, {}


class NormalizedClient(NumPyClient):
    """Its inputs have a variance far below the initial running_var."""

    def fit(self, parameters, config):
        network = load_arrays(create_normalized_network(), parameters)
        for _ in range(60):
            network(0.01 * torch.randn(16, 3))
        return [tensor.numpy() for tensor in network.state_dict().values()], 5, {}


def train_tied(model, context):
    network = TiedNetwork()
    network.load_state_dict(model.to_state_dict(), strict=context.config.get("strict", True))
    if not context.config.get("strict", True):
        network.embedding.weight.data = torch.tensor(model["embedding.weight"])
    return TrainResult(double_parameters(network).state_dict(), 5)


def train_by_position(model, context):
    pairs = zip(context.config["names"], model.values(), strict=True)
    return TrainResult({name: 2 * array for name, array in pairs}, 5)


def train_untied(model, context):
    model["decoder.weight"] += 1
    return TrainResult(model, 5)


config_app = ClientApp()


@config_app.train()
def check_config(message: Message, context: Context) -> Message:
    config = message.content["config"]
    assert (config["sizes"], config["rates"], config["shapes"]) == ([1, 2], [0.5, 1.0], "[[3,3]]")
    assert context.run_config["shapes"] == [[3, 3]]
    content = {"arrays": message.content["arrays"], "metrics": MetricRecord({"num-examples": 5})}
    return Message(RecordDict(content), reply_to=message)


def create_reply(message, state_dict):
    content = {"arrays": ArrayRecord(state_dict), "metrics": MetricRecord({"num-examples": 5})}
    return Message(RecordDict(content), reply_to=message)


sorting_app = ClientApp()


@sorting_app.train()
def reply_with_sorted_indices(message: Message, context: Context) -> Message:
    tensors = message.content["arrays"].to_torch_state_dict().values()
    trained = {str(index): 2 * tensor for index, tensor in enumerate(tensors)}
    return create_reply(message, dict(sorted(trained.items())))


flattening_app = ClientApp()


@flattening_app.train()
def train_flat_vector(message: Message, context: Context) -> Message:
    network = torch.nn.Linear(3, 2)
    tensors = message.content["arrays"].to_torch_state_dict().values()
    vector = torch.nn.utils.parameters_to_vector(tensors)
    torch.nn.utils.vector_to_parameters(2 * vector, network.parameters())
    return create_reply(message, network.state_dict())


class DoublingClient(NumPyClient):
    def fit(self, parameters, config):
        return [2 * array for array in parameters], 5, {}
