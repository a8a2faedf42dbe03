"""Gives each box the model-labelled messages of the example pretrained_private."""

import csv
import runpy
import sys
from pathlib import Path

SOURCE = Path(__file__).parents[1] / "pretrained_private" / "prepare_site.py"
create_messages = runpy.run_path(str(SOURCE))["create_messages"]

if __name__ == "__main__":
    for index, directory in enumerate(sys.argv[1:]):
        with Path(directory, "messages.csv").open("w", newline="") as file:
            csv.writer(file).writerows(create_messages(seed=index, count=40))
