"""What a site does before it starts its boxes: `python prepare_site.py BOX_DIRECTORY...`.

It saves the pretrained encoder beside the boxes, and gives each box messages. The messages are
made from templates and are model-labelled: they show the workflow, not a clinical result.
"""

import csv
import random
import sys
from pathlib import Path

from transformers import AutoModel, AutoTokenizer

ENCODER_NAME = "sentence-transformers/all-MiniLM-L6-v2"
OPENINGS = ("Hello, ", "Good morning, ", "Sorry to bother you, but ", "Doctor, ", "")
SUBJECTS = ("I", "my father", "my daughter", "my husband", "our neighbour")
COMPLAINTS = (
    (  # Routine.
        "would like a repeat prescription",
        "had a runny nose last week",
        "noticed some dry skin on an elbow",
        "must move next month's appointment",
        "asked for a copy of the blood results",
        "would like advice on a healthier diet",
        "missed the annual flu vaccination",
        "lost the insurance form",
    ),
    (  # Urgent.
        "felt a crushing pain in the chest",
        "can hardly breathe",
        "collapsed and lost consciousness",
        "started vomiting blood",
        "suddenly cannot move one arm",
        "had a seizure ten minutes ago",
        "swallowed a whole bottle of pills",
        "cut a leg and cannot stop the bleeding",
    ),
)


def create_messages(seed: int, count: int) -> list[tuple[str, int]]:
    """Return (text, 1 if urgent else 0) pairs."""
    choose = random.Random(seed).choice
    labels = [index % 2 for index in range(count)]
    return [(f"{choose(OPENINGS)}{choose(SUBJECTS)} {choose(COMPLAINTS[x])}.", x) for x in labels]


def main() -> None:
    directories = [Path(argument) for argument in sys.argv[1:]]
    for loader in (AutoTokenizer, AutoModel):
        loader.from_pretrained(ENCODER_NAME).save_pretrained(directories[0].parent / "encoder")
    for index, directory in enumerate(directories):
        with (directory / "messages.csv").open("w", newline="") as file:
            csv.writer(file).writerows(create_messages(seed=index, count=40))


if __name__ == "__main__":
    main()
