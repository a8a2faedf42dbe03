"""The supported tensor dtypes, and the dtypes of their deltas and sums."""

from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from lomara.protocol.tasks import Encoding

Array = NDArray[Any]

# By safetensors name. These are all of PyTorch's serializable dtypes except packed 4-bit floats.
DTYPES: dict[str, np.dtype[Any]] = {
    "BOOL": np.dtype(np.bool_),
    "U8": np.dtype("u1"),
    "I8": np.dtype("i1"),
    "U16": np.dtype("<u2"),
    "I16": np.dtype("<i2"),
    "U32": np.dtype("<u4"),
    "I32": np.dtype("<i4"),
    "U64": np.dtype("<u8"),
    "I64": np.dtype("<i8"),
    "F8_E4M3": np.dtype(ml_dtypes.float8_e4m3fn),
    "F8_E4M3FNUZ": np.dtype(ml_dtypes.float8_e4m3fnuz),
    "F8_E5M2": np.dtype(ml_dtypes.float8_e5m2),
    "F8_E5M2FNUZ": np.dtype(ml_dtypes.float8_e5m2fnuz),
    "F8_E8M0": np.dtype(ml_dtypes.float8_e8m0fnu),
    "F16": np.dtype("<f2"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
    "F32": np.dtype("<f4"),
    "F64": np.dtype("<f8"),
    "C64": np.dtype("<c8"),
}
DTYPE_NAMES = {dtype: name for name, dtype in DTYPES.items()}

# An integer delta is signed and wide enough for any difference. 64-bit differences wrap.
_INTEGER_DELTA_DTYPES = {
    "BOOL": "I8",
    "U8": "I16",
    "I8": "I16",
    "U16": "I32",
    "I16": "I32",
    "U32": "I64",
    "I32": "I64",
    "U64": "I64",
    "I64": "I64",
}


def is_integer(dtype: str) -> bool:
    """Return whether dtype is an integer or Boolean type."""
    return dtype in _INTEGER_DELTA_DTYPES


def get_delta_dtype(dtype: str, encoding: Encoding) -> str:
    """Return the dtype in which an update carries the delta of a model tensor."""
    if is_integer(dtype):
        return _INTEGER_DELTA_DTYPES[dtype]
    if dtype == "C64":
        return dtype
    if encoding == "int8":
        return "I8"
    # The difference of two 8-bit floats is rarely an 8-bit float.
    if encoding == "bfloat16" or DTYPES[dtype].itemsize == 1:
        return "BF16"
    return dtype


def get_sum_dtype(dtype: str) -> str:
    """Return the dtype in which the deltas of a model tensor are accumulated."""
    if is_integer(dtype):
        return "F64"
    return dtype if dtype in ("F64", "C64") else "F32"


def get_component_dtype(dtype: str) -> np.dtype[Any]:
    """Return the real dtype of a tensor's components. A complex element has two."""
    return DTYPES["F32" if dtype == "C64" else dtype]
