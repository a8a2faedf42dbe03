"""Trains low-rank adapters and a head on a frozen encoder, whose weights come with the task."""

import csv
from functools import cache

import torch
from transformers import AutoConfig, AutoModel, AutoTokenizer

from lomara.trainer import Model, TaskContext, TrainResult

ENCODER_NAME = "sentence-transformers/all-MiniLM-L6-v2"
RANK = 8
TOKENIZER = AutoTokenizer.from_pretrained(ENCODER_NAME)


class LowRankAdapter(torch.nn.Module):
    def __init__(self, base: torch.nn.Linear) -> None:
        super().__init__()
        self.base = base
        self.lora_a = torch.nn.Parameter(torch.randn(base.in_features, RANK) / RANK)
        self.lora_b = torch.nn.Parameter(torch.zeros(RANK, base.out_features))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.base(inputs) + inputs @ self.lora_a @ self.lora_b


class Classifier(torch.nn.Module):
    def __init__(self, encoder: torch.nn.Module) -> None:
        super().__init__()
        self.encoder = encoder.requires_grad_(False)
        for layer in encoder.encoder.layer:
            attention = layer.attention.self
            attention.query = LowRankAdapter(attention.query)
            attention.value = LowRankAdapter(attention.value)
        self.head = torch.nn.Linear(encoder.config.hidden_size, 2)

    def forward(self, texts: list[str]) -> torch.Tensor:
        batch = TOKENIZER(texts, padding=True, return_tensors="pt")
        return self.head(self.encoder(**batch).last_hidden_state[:, 0])


@cache
def create_network() -> Classifier:
    """A box needs only the encoder's configuration."""
    return Classifier(AutoModel.from_config(AutoConfig.from_pretrained(ENCODER_NAME)))


def train(model: Model, context: TaskContext) -> TrainResult:
    with context.data_path.open(newline="") as file:
        texts, labels = zip(*csv.reader(file), strict=True)
    network, targets = create_network(), torch.tensor(list(map(int, labels)))
    network.load_state_dict(model.to_state_dict())
    parameters = [parameter for parameter in network.parameters() if parameter.requires_grad]
    optimizer = torch.optim.Adam(parameters, context.config["learning_rate"])
    for _ in range(context.config["step_count"]):
        optimizer.zero_grad()
        loss = torch.nn.functional.cross_entropy(network(list(texts)), targets)
        loss.backward()
        optimizer.step()
    return TrainResult(network.state_dict(), len(texts), {"loss": loss.item()})
