"""PyTorch networks, and trainers and Flower apps that use them as users write them."""

import torch
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod, arrays_size_mod, fixedclipping_mod

from lomara.trainer import EvaluationResult, TrainResult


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


def create_unsorted_network():
    return torch.nn.ModuleDict([("stem", torch.nn.Linear(2, 3)), ("head", torch.nn.Linear(3, 1))])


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
    network = load_arrays(SquareNetwork(), model.values())
    return TrainResult(double_parameters(network).state_dict(), 5)


def train_by_key_position(model, context):
    """It takes positions from the keys, and returns its own names."""
    arrays = [model[name] for name in model]
    return TrainResult(
        {x: 1.3 * y for x, y in zip(context.config["names"], arrays, strict=True)}, 5
    )


class ItemsTrainer:
    """It takes positions from items(), and returns the received names."""

    def _load_network(self, model, context):
        arrays = [array.astype(context.config["dtype"]) for _, array in model.items()]
        return load_arrays(SquareNetwork(), arrays)

    def train(self, model, context):
        tensors = double_parameters(self._load_network(model, context)).state_dict().values()
        return TrainResult(dict(zip(model, tensors, strict=True)), 5)

    def evaluate(self, model, context):
        return EvaluationResult(5, {"loss": self._load_network(model, context).stem.mean().item()})


def train_after_copying_stem(model, context):
    """It loads by name and in its own order, but sets one tensor to another, as for a teacher."""
    tensors = model.to_state_dict()
    state_dict = {"stem": tensors["stem"], "body": tensors["stem"], "a_head": tensors["a_head"]}
    return TrainResult(double_state_dict(SquareNetwork(), state_dict), 5)


def train_by_own_names(model, context):
    """It returns its own order, after a change that is larger than the tensors."""
    noise = torch.randn(2, 64, generator=torch.Generator().manual_seed(context.config["seed"]))
    names = context.config["names"]
    return TrainResult({x: model[x] + 3 * y.numpy() for x, y in zip(names, noise, strict=True)}, 5)


def train_with_wrapper(model, context):
    return TrainResult(torch.nn.DataParallel(SquareNetwork()).state_dict(), 5)


class NamedTrainer:
    """It loads by name, and also loops over values()."""

    def _load_network(self, model):
        assert sum(array.size for array in model.values()) == 12
        network = SquareNetwork()
        network.load_state_dict(model.to_state_dict())
        return network

    def train(self, model, context):
        return TrainResult(double_parameters(self._load_network(model)).state_dict(), 5)

    def evaluate(self, model, context):
        return EvaluationResult(5, {"loss": self._load_network(model).stem.mean().item()})


class VersionedScale(torch.nn.Module):
    """Version 1 stored a percentage, and version 2 stores a fraction."""

    _version = 2

    def __init__(self):
        super().__init__()
        self.factor = torch.nn.Parameter(torch.tensor([0.5]))
        self.offset = torch.nn.Parameter(torch.tensor([3.0]))

    def _load_from_state_dict(self, state, prefix, metadata, *arguments):
        if metadata.get("version", 1) < 2:
            state[prefix + "factor"] = state[prefix + "factor"] / 100
        super()._load_from_state_dict(state, prefix, metadata, *arguments)


def double_state_dict(network, state_dict):
    network.load_state_dict(state_dict)
    return double_parameters(network).state_dict()


def train_versioned(model, context):
    return TrainResult(double_state_dict(VersionedScale(), model.to_state_dict()), 5)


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


def create_named_app(network_type):
    """The app loads by name, and counts its calls."""
    app = ClientApp(mods=[arrays_size_mod])
    app.call_count = 0

    def read_state_dict(message):
        app.call_count += 1
        return message.content["arrays"].to_torch_state_dict()

    @app.train()
    def train(message: Message, context: Context) -> Message:
        context.state["received"] = message.content["arrays"].copy()
        return create_reply(message, double_state_dict(network_type(), read_state_dict(message)))

    @app.evaluate()
    def evaluate(message: Message, context: Context) -> Message:
        loss = read_state_dict(message)["stem"].mean().item()
        metrics = MetricRecord({"num-examples": 5, "loss": loss, "seconds": app.call_count})
        return Message(RecordDict({"metrics": metrics}), reply_to=message)

    return app


named_app = create_named_app(SquareNetwork)
versioned_app = create_named_app(VersionedScale)
