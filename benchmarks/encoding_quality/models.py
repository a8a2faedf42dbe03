"""The four models, and the settings with which each is trained."""

from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

HISTORY_LENGTH = 30
FORECAST_LENGTH = 18
WORD_BUCKET_COUNT = 8192
ENCODER_WIDTH = 384
ENCODER_HEAD_COUNT = 12
ADAPTER_RANK = 8


class Classifier(nn.Module):
    def compute_loss(self, inputs: Tensor, targets: Tensor) -> Tensor:
        return functional.cross_entropy(self(inputs), targets)

    def compute_quality(self, outputs: Tensor, targets: Tensor) -> float:
        """Return the accuracy in percent."""
        return 100 * (outputs.argmax(1) == targets).float().mean().item()


class ImageClassifier(Classifier):
    def __init__(self) -> None:
        super().__init__()
        layers = []
        for input_width, width in ((1, 16), (16, 32), (32, 64)):
            convolution = nn.Conv2d(input_width, width, 3, stride=2, padding=1, bias=False)
            layers += [convolution, nn.BatchNorm2d(width), nn.ReLU()]
        head = [nn.Flatten(), nn.Linear(64 * 4 * 4, 64), nn.ReLU(), nn.Linear(64, 10)]
        self.layers = nn.Sequential(*layers, *head)

    def forward(self, images: Tensor) -> Tensor:
        return self.layers(images / 255)


class AdaptedLinear(nn.Module):
    """A frozen linear layer with a LoRA adapter."""

    def __init__(self, input_width: int, output_width: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(output_width, input_width), requires_grad=False)
        self.bias = nn.Parameter(torch.zeros(output_width), requires_grad=False)
        self.lora_a = nn.Parameter(torch.randn(input_width, ADAPTER_RANK) / input_width**0.5)
        self.lora_b = nn.Parameter(torch.zeros(ADAPTER_RANK, output_width))

    def forward(self, inputs: Tensor) -> Tensor:
        adaptation = inputs @ self.lora_a @ self.lora_b
        return functional.linear(inputs, self.weight, self.bias) + adaptation


class EncoderLayer(nn.Module):
    """A BERT layer, under the tensor names of `transformers`, for the first token only."""

    def __init__(self) -> None:
        super().__init__()
        width = ENCODER_WIDTH

        def create_output(input_width: int) -> nn.ModuleDict:
            norm = nn.LayerNorm(width, eps=1e-12).requires_grad_(False)
            return nn.ModuleDict({"dense": AdaptedLinear(input_width, width), "LayerNorm": norm})

        projections = {name: AdaptedLinear(width, width) for name in ("query", "key", "value")}
        self.attention = nn.ModuleDict(
            {"self": nn.ModuleDict(projections), "output": create_output(width)}
        )
        self.intermediate = nn.ModuleDict({"dense": AdaptedLinear(width, 4 * width)})
        self.output = create_output(4 * width)

    def forward(self, states: Tensor) -> Tensor:
        def project_heads(name: str, inputs: Tensor) -> Tensor:
            projected = self.attention["self"][name](inputs)
            return projected.unflatten(2, (ENCODER_HEAD_COUNT, -1)).transpose(1, 2)

        attended = functional.scaled_dot_product_attention(
            project_heads("query", states[:, :1]),
            project_heads("key", states),
            project_heads("value", states),
            attn_mask=(states[:, None, None, :, 0] != 0),
        )
        output = self.attention["output"]
        hidden = output["LayerNorm"](states[:, 0] + output["dense"](attended.flatten(1)))
        expanded = functional.gelu(self.intermediate["dense"](hidden))
        return self.output["LayerNorm"](hidden + self.output["dense"](expanded))


class SentimentClassifier(Classifier):
    """The lower layers are frozen, so their outputs are computed once, as the data."""

    def __init__(self) -> None:
        super().__init__()
        self.pretrained = EncoderLayer()
        self.head = nn.Linear(ENCODER_WIDTH, 2)

    def forward(self, states: Tensor) -> Tensor:
        return self.head(self.pretrained(states))


class TopicClassifier(Classifier):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.EmbeddingBag(WORD_BUCKET_COUNT, 16, mode="sum", padding_idx=0)
        nn.init.normal_(self.embedding.weight, std=0.01)
        self.head = nn.Linear(16, 8)

    def forward(self, words: Tensor) -> Tensor:
        word_counts = (words > 0).sum(1, keepdim=True)
        return self.head(self.embedding(words) / word_counts.sqrt())


class Forecaster(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            nn.Linear(HISTORY_LENGTH, 256),
            nn.ReLU(),
            nn.Linear(256, 256),
            nn.ReLU(),
            nn.Linear(256, FORECAST_LENGTH),
        )

    def forward(self, history: Tensor) -> Tensor:
        mean, deviation = history.mean(1, keepdim=True), history.std(1, keepdim=True) + 1
        return mean + deviation * self.layers((history - mean) / deviation)

    def compute_loss(self, inputs: Tensor, targets: Tensor) -> Tensor:
        return compute_smape(self(inputs), targets)

    def compute_quality(self, outputs: Tensor, targets: Tensor) -> float:
        """Return 100 minus the sMAPE in percent."""
        return 100 * (1 - compute_smape(outputs, targets).item())


def compute_smape(forecasts: Tensor, targets: Tensor) -> Tensor:
    return (2 * (forecasts - targets).abs() / (forecasts.abs() + targets.abs())).mean()


@dataclass(frozen=True)
class Workload:
    network_type: type[Classifier | Forecaster]
    client_optimizer: str
    learning_rate: float
    step_count: int
    batch_size: int
    client_count: int = 200
    # Of the Dirichlet distribution of each group over the clients. Lower is less uniform.
    concentration: float = 0.3
    task_keys: dict[str, Any] = field(default_factory=dict)


WORKLOADS = {
    "cnn": Workload(ImageClassifier, "sgd", 0.2, step_count=5, batch_size=24),
    "encoder": Workload(
        SentimentClassifier,
        "adam",
        0.005,
        step_count=3,
        batch_size=8,
        client_count=100,
        concentration=1.0,
        task_keys={"frozen_tensors": ["pretrained.*", "!*.lora_*"]},
    ),
    "forecaster": Workload(
        Forecaster, "adam", 0.003, step_count=5, batch_size=32, concentration=0.001
    ),
    "text": Workload(
        TopicClassifier,
        "sgd",
        1.0,
        step_count=3,
        batch_size=16,
        client_count=100,
        task_keys={"optimizer": {"name": "fedadam", "learning_rate": 0.02}},
    ),
}
