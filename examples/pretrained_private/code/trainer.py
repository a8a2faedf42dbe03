"""A linear head on a frozen, pretrained sentence encoder, which flags urgent messages.

Differential privacy adds noise to every tensor of a task's model, so only the head is in it.
"""

import csv
import functools
from pathlib import Path

import torch
from transformers import AutoModel, AutoTokenizer

from lomara.trainer import Model, TaskContext, TrainResult


@torch.no_grad()
def embed_texts(encoder_source: str | Path, texts: list[str]) -> torch.Tensor:
    tokenizer = AutoTokenizer.from_pretrained(encoder_source)
    tokens = tokenizer(texts, padding=True, truncation=True, return_tensors="pt")
    states = AutoModel.from_pretrained(encoder_source)(**tokens).last_hidden_state
    return torch.nn.functional.normalize((states * tokens["attention_mask"][..., None]).sum(1))


@functools.cache
def load_samples(data_path: Path, encoder_path: Path) -> tuple[torch.Tensor, torch.Tensor]:
    with data_path.open(newline="") as file:
        texts, labels = zip(*csv.reader(file), strict=True)
    return embed_texts(encoder_path, list(texts)), torch.tensor(list(map(float, labels)))


def train(model: Model, context: TaskContext) -> TrainResult:
    encoder_path = context.data_path.parent / context.data_options["encoder"]
    embeddings, labels = load_samples(context.data_path, encoder_path)
    weight = model.to_state_dict()["weight"].requires_grad_()
    optimizer = torch.optim.SGD([weight], context.config["learning_rate"])
    for _ in range(context.config["step_count"]):
        optimizer.zero_grad()
        logits = embeddings @ weight
        torch.nn.functional.binary_cross_entropy_with_logits(logits, labels).backward()
        optimizer.step()
    return TrainResult({"weight": weight.detach()}, len(labels))
