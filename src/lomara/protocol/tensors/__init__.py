"""Models and updates as safetensors files."""

from lomara.protocol.tensors.description import MAX_MODEL_BYTES, compute_model_norm, describe_model
from lomara.protocol.tensors.digests import compute_digest, create_hasher
from lomara.protocol.tensors.dtypes import DTYPES, Array
from lomara.protocol.tensors.layout import (
    Buffer,
    Layout,
    TensorEntry,
    TensorType,
    allocate_buffer,
    create_layout,
    parse_layout,
    serialize_tensors,
    view_tensor,
    view_tensors,
)
from lomara.protocol.tensors.members import (
    combine_member_tensors,
    get_job_name,
    parse_job_name,
    project_name,
    select_member_tensors,
)
from lomara.protocol.tensors.updates import EncodedUpdate, encode_update, get_update_layout

__all__ = [
    "DTYPES",
    "MAX_MODEL_BYTES",
    "Array",
    "Buffer",
    "EncodedUpdate",
    "Layout",
    "TensorEntry",
    "TensorType",
    "allocate_buffer",
    "combine_member_tensors",
    "compute_digest",
    "compute_model_norm",
    "create_hasher",
    "create_layout",
    "describe_model",
    "encode_update",
    "get_job_name",
    "get_update_layout",
    "parse_job_name",
    "parse_layout",
    "project_name",
    "select_member_tensors",
    "serialize_tensors",
    "view_tensor",
    "view_tensors",
]
