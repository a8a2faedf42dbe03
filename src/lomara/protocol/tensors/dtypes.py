"""The supported tensor dtypes, and the dtypes of their deltas and sums."""

from collections.abc import Iterator, Mapping
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lomara.protocol.tasks import Encoding

Array = NDArray[Any]

# The NumPy name and the bytes per element, by safetensors name. These are all of PyTorch's
# serializable dtypes except packed 4-bit floats.
_DTYPE_SPECS = {
    "BOOL": ("bool", 1),
    "U8": ("uint8", 1),
    "I8": ("int8", 1),
    "U16": ("uint16", 2),
    "I16": ("int16", 2),
    "U32": ("uint32", 4),
    "I32": ("int32", 4),
    "U64": ("uint64", 8),
    "I64": ("int64", 8),
    "F8_E4M3": ("float8_e4m3fn", 1),
    "F8_E4M3FNUZ": ("float8_e4m3fnuz", 1),
    "F8_E5M2": ("float8_e5m2", 1),
    "F8_E5M2FNUZ": ("float8_e5m2fnuz", 1),
    "F8_E8M0": ("float8_e8m0fnu", 1),
    "F16": ("float16", 2),
    "BF16": ("bfloat16", 2),
    "F32": ("float32", 4),
    "F64": ("float64", 8),
    "C64": ("complex64", 8),
}
ITEM_SIZES = {name: size for name, (_, size) in _DTYPE_SPECS.items()}
DTYPE_NAMES = {numpy_name: name for name, (numpy_name, _) in _DTYPE_SPECS.items()}


@cache
def _load_dtype(name: str) -> np.dtype[Any]:
    numpy_name = _DTYPE_SPECS[name][0]
    if hasattr(np, numpy_name):
        return np.dtype(f"<{np.dtype(numpy_name).char}")
    import ml_dtypes  # noqa: F401  # It registers its dtypes' names with NumPy.

    return np.dtype(numpy_name)


class _LazyDtypes(Mapping[str, np.dtype[Any]]):
    """Imports ml_dtypes, which takes longer than a whole CLI command, only for its own dtypes."""

    def __getitem__(self, name: str) -> np.dtype[Any]:
        return _load_dtype(name)

    def __iter__(self) -> Iterator[str]:
        return iter(_DTYPE_SPECS)

    def __len__(self) -> int:
        return len(_DTYPE_SPECS)


DTYPES = _LazyDtypes()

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
# The product of a quantization scale and a weight is capped to stay finite in float32. The limit on
# the norm lets only zeros have such a scale, and infinity would turn them into NaN.
MAX_WEIGHTED_SCALE = 1e38


def is_integer(dtype: str) -> bool:
    """Return whether dtype is an integer or Boolean type."""
    return dtype in _INTEGER_DELTA_DTYPES


def is_real_float(dtype: str) -> bool:
    return not is_integer(dtype) and dtype != "C64"


def is_narrow_float(dtype: str) -> bool:
    return is_real_float(dtype) and ITEM_SIZES[dtype] < 4


def get_delta_dtype(dtype: str, encoding: Encoding) -> str:
    """Return the dtype in which an update carries the delta of a model tensor."""
    if is_integer(dtype):
        return _INTEGER_DELTA_DTYPES[dtype]
    if dtype == "C64":
        return dtype
    if encoding == "int8":
        return "I8"
    # The difference of two 8-bit floats is rarely an 8-bit float.
    if encoding == "bfloat16" or ITEM_SIZES[dtype] == 1:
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
