"""Train with one system until a version has the target accuracy, and write each version's score.

It needs its own network, mount and PID namespaces, so its exit ends all that it started.
"""

import argparse
import json
from pathlib import Path

from learning import measure_accuracy
from links import create_links, start_outages
from systems import DEPLOYMENT_TYPES, SYSTEMS

BOX_COUNT = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("directory", type=Path, help="For the logs and versions.jsonl.")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--accuracy", type=float, required=True)
    parser.add_argument("--max-seconds", type=float, required=True)
    parser.add_argument("--outages", action="store_true")
    options = parser.parse_args()
    create_links(BOX_COUNT)
    deployment_type = DEPLOYMENT_TYPES[options.system.split("-")[0]]
    deployment = deployment_type(
        options.directory, BOX_COUNT, options.seed, SYSTEMS[options.system]
    )
    deployment.start()
    versions = deployment.read_versions()
    start_time, _ = next(versions)
    if options.outages:
        start_outages(BOX_COUNT, options.seed)
    for publish_time, arrays in versions:
        seconds, accuracy = publish_time - start_time, measure_accuracy(arrays)
        with deployment.version_log.open("a") as log:
            log.write(json.dumps({"seconds": seconds, "accuracy": accuracy}) + "\n")
        if accuracy >= options.accuracy or seconds > options.max_seconds:
            return


if __name__ == "__main__":
    main()
