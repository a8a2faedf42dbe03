"""The rate of a `quantized` job, which follows its recent rounds, and the sizes that it implies."""

from collections.abc import Sequence
from statistics import fmean

from lomara.core.rounds.packed_parts import count_effective_entries
from lomara.core.state import Box, ClusterState, Job, Lease, Round
from lomara.protocol.box import Release
from lomara.protocol.quantization import (
    Quantization,
    QuantizedRounds,
    choose_rate,
    create_quantization,
)
from lomara.protocol.tasks import ModelInfo, QuantizedSize, TaskSpec

# The weight of the last round in a job's means.
_ROUND_WEIGHT = 0.5


def combine_quantized_sizes(infos: Sequence[ModelInfo]) -> QuantizedSize:
    """Return the size of the job of these models. A merged one's is exact once it is composed."""
    sizes = [info.quantized_size for info in infos if info.quantized_size]
    trunk, repeat_count = infos[0].trunk_quantized_size or QuantizedSize(0, 0), len(infos) - 1
    return QuantizedSize(
        sum(size.value_count for size in sizes) - repeat_count * trunk.value_count,
        sum(size.fixed_bytes for size in sizes) - repeat_count * trunk.fixed_bytes,
    )


def estimate_job_sizes(
    spec: TaskSpec, infos: Sequence[ModelInfo], model_bytes: int
) -> tuple[int, int]:
    """Return the bytes of the model and of a first update of the job of these models.

    model_bytes is the size of the first of them.
    """
    upload_bytes = sum(info.update_bytes for info in infos)
    upload_bytes -= (len(infos) - 1) * infos[0].trunk_update_bytes
    download_bytes = round(upload_bytes * (model_bytes / infos[0].update_bytes))
    if spec.encoding == "quantized":
        upload_bytes = combine_quantized_sizes(infos).estimate_bytes(choose_rate(spec))
    return download_bytes, upload_bytes


def estimate_upload_bytes(job: Job, spec: TaskSpec) -> int:
    """Return the mean size that the job's updates would have with `spec`."""
    if (rounds := job.quantized_rounds) is None:
        return job.upload_bytes
    return rounds.size.estimate_bytes(choose_rate(spec, rounds.update_count))


def _create_job_quantization(job: Job, rounds: QuantizedRounds, is_pooled: bool) -> Quantization:
    is_private = job.spec.privacy is not None  # Its updates all have the same weight.
    return create_quantization(
        rounds.size,
        choose_rate(job.spec, rounds.update_count),
        0.0 if is_private else rounds.mean_weight,
        job.spec.max_sample_count,
        is_pooled=is_pooled,
        is_clipped=is_private,
    )


def refresh_quantization(job: Job) -> None:
    """Call after a change of job.spec or job.quantized_rounds."""
    if job.quantized_rounds is not None:
        job.quantization = _create_job_quantization(job, job.quantized_rounds, is_pooled=False)
        job.upload_bytes = job.quantization.max_bytes


def record_round_weights(job: Job, published: Round) -> None:
    """The count falls at once and rises slowly, so the default rate rarely changes."""
    if (rounds := job.quantized_rounds) is None or not published.update_count:
        return
    count = count_effective_entries(published)
    weight = published.total_weight / published.update_count
    if rounds.update_count:
        weights = (1 - _ROUND_WEIGHT, _ROUND_WEIGHT)
        count = min(count, fmean((rounds.update_count, count), weights))
        weight = fmean((rounds.mean_weight, weight), weights)
    job.quantized_rounds = QuantizedRounds(rounds.size, weight, count)
    refresh_quantization(job)


def choose_lease_quantization(state: ClusterState, job: Job, box: Box) -> Quantization | None:
    if job.quantized_rounds is not None and state.gateway_sites.get(box.site, 1) > 1:
        return _create_job_quantization(job, job.quantized_rounds, is_pooled=True)
    return job.quantization


def count_upload_bytes(lease: Lease, release: Release | None = None) -> int:
    """Return the size of the lease's update: as its box has reported it, or else as expected."""
    if lease.quantization is None:
        return lease.upload_bytes
    if release is None or release.upload_bytes is None or lease.quantization.is_clipped:
        return lease.quantization.expected_bytes
    return min(release.upload_bytes, lease.upload_bytes)
