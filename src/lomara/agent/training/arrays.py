"""Checks the arrays that `evaluate` returns against the task's declaration."""

import logging
from collections.abc import Mapping

import numpy as np

from lomara.agent.work import WorkError
from lomara.metrics import convert_to_numpy
from lomara.protocol.arrays import ArrayShapes, ArrayValues
from lomara.protocol.error_advice import ARRAY_SHAPE_ERROR, ARRAY_VALUES_ERROR
from lomara.protocol.values import MAX_SCALAR_MAGNITUDE

logger = logging.getLogger(__name__)


def _create_error(error_type: str, note: str) -> WorkError:
    error = WorkError(error_type)
    error.add_note(note)
    return error


def convert_arrays(arrays: Mapping[str, object], shapes: ArrayShapes) -> ArrayValues:
    converted = {}
    for name, value in arrays.items():
        if name not in shapes:
            logger.warning("withheld array %r: the task's [arrays] omits it", name)
            continue
        array = convert_to_numpy(value)
        if array.shape != shapes[name]:
            note = f"array {name!r} has shape {array.shape}; the task declares {shapes[name]}"
            raise _create_error(ARRAY_SHAPE_ERROR, note)
        if array.dtype.kind not in "biuf":
            raise _create_error(ARRAY_VALUES_ERROR, f"array {name!r} has dtype {array.dtype}")
        values = array.astype(np.float64).reshape(-1)
        if not (np.abs(values) <= MAX_SCALAR_MAGNITUDE).all():
            note = f"array {name!r} has NaN or a magnitude above {MAX_SCALAR_MAGNITUDE:g}"
            raise _create_error(ARRAY_VALUES_ERROR, note)
        converted[name] = values.tolist()
    return converted
