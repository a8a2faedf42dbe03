"""Fine-tunes a 91 MB encoder with LoRA. Its frozen weights reach each box once."""

from pathlib import Path

import torch
from prepare_site import create_messages
from trainer import ENCODER_NAME, Classifier
from transformers import AutoModel

from lomara.client import Client

TASK = "triage-lora"

torch.manual_seed(0)
network = Classifier(AutoModel.from_pretrained(ENCODER_NAME)).eval()
texts, labels = zip(*create_messages(seed=1000, count=200), strict=True)

with Client() as client:
    client.submit_task(Path(__file__).with_name("task.toml"), network.state_dict())
    for version in client.watch_task(TASK):
        print(f"version {version.number}: training loss {version.metrics['loss']:.4f}")
    for number in (0, version.number):
        network.load_state_dict(client.pull_model(TASK, number).to_state_dict())
        with torch.no_grad():
            is_correct = network(list(texts)).argmax(1) == torch.tensor(labels)
        print(f"version {number}, test accuracy: {is_correct.float().mean():.3f}")
    (usage,) = (row for row in client.get_usage(group_by="task").rows if row.task == TASK)
    print(
        f"for a model of {version.size / 1e6:.1f} MB, all boxes downloaded "
        f"{usage.download_bytes / 1e6:.1f} MB and uploaded {usage.upload_bytes / 1e6:.1f} MB"
    )
