"""Writing a lease's update and residual to their files, without a copy in private memory."""

import logging
import os
from collections.abc import Mapping
from functools import partial
from pathlib import Path

import numpy as np

from lomara.agent.training.messages import RESIDUAL_FILE_NAME, UPDATE_FILE_NAME, WorkRequest
from lomara.agent.work import WorkError
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import RESIDUAL_ENCODINGS
from lomara.protocol.tensors import (
    Array,
    Buffer,
    compute_digest,
    encode_update,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.normalization import list_statistic_names
from lomara.protocol.tensors.norms import BLOCK_SIZE
from lomara.protocol.tensors.quantizer import create_update_quantizer
from lomara.runtime.files import map_file, map_new_file

logger = logging.getLogger(__name__)


def write_update(
    request: WorkRequest,
    base: Buffer,
    trained: Mapping[str, Array],
    sample_count: float,
    work_fraction: float = 1.0,
) -> str:
    """Return the digest of the update."""
    path = Path(request.lease_directory) / UPDATE_FILE_NAME
    statistic_names = list_statistic_names(
        trained, request.members, request.buffer_tensors, request.head_buffer_tensors
    )
    try:
        if (quantization := request.quantization) is None:
            return _write_dense_update(request, base, trained, statistic_names, work_fraction)
        allows_strides = not quantization.min_bits_per_parameter
        quantizer = create_update_quantizer(
            base,
            trained,
            statistic_names,
            allows_strides=allows_strides,
            work_fraction=work_fraction,
            has_slice_scales=request.has_slice_scales,
        )
        with path.open("wb") as file:
            bits = quantization.compute_bits(sample_count)
            quantizer.write_stream(file, bits, quantization.max_bytes)
    except LomaraError as error:
        raise WorkError("invalid_tensors") from error
    return compute_digest(map_file(path))


def check_trained_model(base: Mapping[str, Array], trained: Mapping[str, Array]) -> None:
    try:
        encode_update(serialize_tensors(base), trained)
    except LomaraError as error:
        raise WorkError("invalid_tensors") from error


def _write_dense_update(
    request: WorkRequest,
    base: Buffer,
    trained: Mapping[str, Array],
    statistic_names: set[str],
    work_fraction: float,
) -> str:
    directory, residual = Path(request.lease_directory), None
    if request.encoding in RESIDUAL_ENCODINGS:
        residual = _load_residual(Path(request.residual_path))
    residual_path = directory / RESIDUAL_FILE_NAME  # Only a receipt makes it the job's residual.
    update = encode_update(
        base,
        trained,
        request.encoding,
        residual,
        statistic_names,
        work_fraction=work_fraction,
        has_exact_statistics=request.has_exact_statistics,
        has_slice_scales=request.has_slice_scales,
        is_dithered=request.is_dithered,
        allocate_update=partial(_create_mapped_file, directory / UPDATE_FILE_NAME),
        allocate_residual=partial(_create_mapped_file, residual_path),
    )
    if update.residual:
        with residual_path.open("rb") as file:
            os.fsync(file.fileno())
    return compute_digest(update.data)


def _create_mapped_file(path: Path, size: int) -> memoryview:
    with path.open("w+b") as file:
        return map_new_file(file, size)


def _load_residual(path: Path) -> dict[str, Array] | None:
    """Only an acknowledged update replaces the file, so a damaged one must not fail the lease."""
    try:
        residual = view_tensors(map_file(path)) if path.exists() else {}
        for tensor in residual.values():
            for start in range(0, tensor.size, BLOCK_SIZE):
                if not np.isfinite(tensor.reshape(-1)[start : start + BLOCK_SIZE]).all():
                    raise ValueError("it has NaN or infinity")
        return residual
    except (OSError, ValueError, LomaraError) as error:
        logger.warning("ignored the unreadable residual %s: %s", path, error)
        return None
