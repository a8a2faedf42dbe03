"""Reduce one machine's histories to the events that the tables read."""

import math
from collections import Counter
from pathlib import Path

import msgspec
from records import read_lines
from tracing.trace_sampling import SAMPLE_INTERVAL, is_box_sampled, is_lease_sampled

OMITTED_FIELDS = ("sketch", "leases", "weights", "upload_rates")


def extract_events(history_paths: list[Path], output_path: Path, time_scale: float) -> None:
    """Write the sampled boxes' events, and a `count` event for each second and type of event.

    Times become real seconds. The counts are of all boxes.
    """
    counts = Counter[tuple[int, str]]()
    with output_path.open("wb") as output:

        def write_event(event: dict[str, object]) -> None:
            output.write(msgspec.json.encode(event) + b"\n")

        for event in (event for path in history_paths for event in read_lines(path)):
            event["time"] /= time_scale
            counts[math.floor(event["time"]), event["type"]] += 1
            if "box" in event and not is_box_sampled(event["box"]):
                continue
            if "lease" in event and not is_lease_sampled(event["lease"]):
                continue
            for name in event.keys() & {"commit_time", "due_time"}:
                event[name] = event[name] and event[name] / time_scale
            for name in event.keys() & {"uplink_mbps", "downlink_mbps"}:
                if isinstance(event[name], int | float):
                    event[name] *= time_scale
            write_event({name: event[name] for name in event.keys() - OMITTED_FIELDS})
        for (time, name), count in counts.items():
            write_event({"type": "count", "time": time, "name": name, "count": count})
        write_event({"type": "sampling", "interval": SAMPLE_INTERVAL})
