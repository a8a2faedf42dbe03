"""Predicts the progression of diabetes with a low-rank adapter on a frozen encoder."""

import numpy as np
import torch

from lomara import metrics
from lomara.trainer import EvaluationResult, Model, TaskContext, TrainResult

MEASUREMENT_COUNT, WIDTH, RANK = 10, 512, 8
AGE_AND_BMI_COLUMNS = [0, 2]
VALIDATION_COUNT = 25  # Each box's last patients, on whom it never trains.


class Network(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("center", torch.zeros(MEASUREMENT_COUNT))
        self.register_buffer("scale", torch.ones(MEASUREMENT_COUNT))
        self.embedding = torch.nn.Linear(MEASUREMENT_COUNT, WIDTH)
        self.hidden = torch.nn.Linear(WIDTH, WIDTH)
        self.lora_a = torch.nn.Parameter(torch.randn(WIDTH, RANK) / WIDTH**0.5)
        self.lora_b = torch.nn.Parameter(torch.zeros(RANK, WIDTH))
        self.head = torch.nn.Linear(WIDTH, 1)

    def encode_inputs(self, inputs: torch.Tensor) -> torch.Tensor:
        embedded = self.embedding((inputs - self.center) / self.scale).relu()
        return (self.hidden(embedded) + embedded @ self.lora_a @ self.lora_b).relu()

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.head(self.encode_inputs(inputs))[:, 0]


def load_patients(context: TaskContext) -> torch.Tensor:
    return torch.from_numpy(np.loadtxt(context.data_path, np.float32, delimiter=","))


def create_network(model: Model) -> Network:
    network = Network()
    network.load_state_dict(model.to_state_dict())
    return network


def compute_loss(network: Network, rows: torch.Tensor) -> torch.Tensor:
    return torch.nn.functional.binary_cross_entropy_with_logits(network(rows[:, :-1]), rows[:, -1])


def train(model: Model, context: TaskContext) -> TrainResult:
    network, rows = create_network(model), load_patients(context)[:-VALIDATION_COUNT]
    parameters = [network.lora_a, network.lora_b, *network.head.parameters()]
    optimizer = torch.optim.SGD(parameters, context.config["learning_rate"])
    for _ in range(10):
        optimizer.zero_grad()
        (loss := compute_loss(network, rows)).backward()
        optimizer.step()
    return TrainResult(network.state_dict(), len(rows), {"loss": loss.item()})


@torch.no_grad()
def evaluate(model: Model, context: TaskContext) -> EvaluationResult:
    rows = load_patients(context)
    if context.config["purpose"] == "cohort":
        arrays = {
            "measurements": metrics.sum_moments(rows[:, AGE_AND_BMI_COLUMNS]),
            "outcomes": metrics.count_categories(rows[:, -1], 2),
        }
        return EvaluationResult(len(rows), arrays=arrays)
    if context.config["purpose"] == "validation":
        rows = rows[-VALIDATION_COUNT:]
    network = create_network(model)
    scores = metrics.count_scores(rows[:, -1], network(rows[:, :-1]).sigmoid())
    return EvaluationResult(len(rows), {"loss": compute_loss(network, rows)}, {"scores": scores})
