"""An ordinary Flower client for linear regression. It does not import Lomara."""

import numpy as np
from flwr.app import Context
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp

FEATURE_COUNT = 5


def load_samples(partition: int) -> tuple[np.ndarray, np.ndarray]:
    generator = np.random.default_rng(partition)
    inputs = generator.normal(size=(50 * (partition + 1), FEATURE_COUNT))
    return inputs, inputs @ np.arange(FEATURE_COUNT) + 2 + generator.normal(0, 0.1, len(inputs))


class LinearClient(NumPyClient):
    def __init__(self, partition: int, epoch_count: int) -> None:
        self.inputs, self.targets = load_samples(partition)
        self.epoch_count = epoch_count

    def fit(self, parameters, config):
        weight, bias = parameters
        for _ in range(self.epoch_count):
            errors = self.inputs @ weight + bias - self.targets
            weight = weight - 0.1 * self.inputs.T @ errors / len(errors)
            bias = bias - 0.1 * errors.mean()
        return [weight, bias], len(errors), {"loss": float(np.mean(errors**2))}

    def evaluate(self, parameters, config):
        weight, bias = parameters
        errors = self.inputs @ weight + bias - self.targets
        return float(np.mean(errors**2)), len(errors), {}


def client_fn(context: Context) -> Client:
    partition = context.node_config["partition-id"]
    return LinearClient(partition, context.run_config["local-epochs"]).to_client()


app = ClientApp(client_fn)
