"""What the `quantized` encoding and a shorter round would gain a task that mostly transfers."""

import math

import numpy as np

from lomara.leadership.feasibility import SNAPSHOT_TOLERANCE
from lomara.protocol.patches import estimate_download_bytes
from lomara.protocol.quantization import choose_rate
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.scheduling.cluster_fleet import ClusterFleet, take_snapshot
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.requirements import Requirements
from lomara.scheduling.scheduler import Scheduler

# Shorter transfers, and smaller gains, are not worth a lossy encoding.
MIN_TRANSFER_SECONDS = 5.0
MIN_GAIN = 1.5


def _compute_median(values: FloatArray, weights: FloatArray) -> float:
    return float(np.quantile(values, 0.5, weights=weights, method="inverted_cdf"))


def advise_encoding(
    scheduler: Scheduler,
    spec: TaskSpec,
    info: ModelInfo,
    model_bytes: int,
    cluster: ClusterFleet | None = None,
) -> list[str]:
    """Return advice if transfers take most of a lease on the median box that offers the task."""
    if spec.encoding == "quantized" or spec.max_versions == 0 or info.quantized_size is None:
        return []
    names = (spec.tenant,), (spec.name,)
    job = Requirements(spec, *names, model_bytes, info.update_bytes)
    fleet = take_snapshot(
        scheduler.fleet, cluster, include_offline=True, tolerance=SNAPSHOT_TOLERANCE
    )
    is_usable = job.find_offering_boxes(fleet) & job.find_large_enough_boxes(fleet)
    if not is_usable.any():
        return []
    download_bytes = estimate_download_bytes(model_bytes, "quantized")
    upload_bytes = info.quantized_size.estimate_bytes(choose_rate(spec))
    seconds, quantized_seconds = (
        _compute_median(item.compute_durations(fleet)[is_usable], fleet.get_weights()[is_usable])
        for item in (job, Requirements(spec, *names, download_bytes, upload_bytes))
    )
    transfer_seconds, gain = seconds - spec.train_seconds, seconds / quantized_seconds
    if transfer_seconds < max(spec.train_seconds, MIN_TRANSFER_SECONDS) or gain < MIN_GAIN:
        return []
    advice = (
        f"transfers take {transfer_seconds:.0f} s of a lease's {seconds:.0f} s on the median box. "
        'With encoding = "quantized", which is lossy, the leases after the first on each box would '
        f"take {math.ceil(quantized_seconds)} s, so the same device time gives up to {gain:.1f} "
        "times the updates"
    )
    # A round that shrinks as its leases do keeps its number of updates and their staleness.
    round_seconds = math.ceil(spec.round_seconds / gain)
    if spec.privacy is None and spec.target_updates is None and round_seconds < spec.round_seconds:
        advice += (
            f". With round_seconds = {round_seconds} too, rounds of the same size publish "
            f"{spec.round_seconds / round_seconds:.1f} times as often"
        )
    return [advice]
