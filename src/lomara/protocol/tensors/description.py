"""The checks and facts of an initial model at submission."""

import math
from collections.abc import Collection, Sequence

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import MOMENT_NAMES, Member, ModelInfo, TaskSpec, compute_names_digest
from lomara.protocol.tensors.declaration import compute_content_digest, list_earlier_digests
from lomara.protocol.tensors.digests import compute_digest
from lomara.protocol.tensors.dtypes import get_sum_dtype, is_integer
from lomara.protocol.tensors.layout import (
    Buffer,
    Layout,
    TensorType,
    create_layout,
    encode_header,
    format_names,
    get_header_size,
    parse_layout,
    view_components,
)
from lomara.protocol.tensors.naming import encode_member_naming, read_naming
from lomara.protocol.tensors.normalization import find_unnamed_statistics, is_statistic
from lomara.protocol.tensors.norms import (
    BLOCK_SIZE,
    MIN_MASK_MAGNITUDE,
    choose_min_mask_magnitude,
    sum_squares,
    sum_unmasked_squares,
)
from lomara.protocol.tensors.patterns import matches_any, select_matches
from lomara.protocol.tensors.quantizer import measure_quantized_size
from lomara.protocol.tensors.updates import SCALES_TENSOR, get_update_layout

MAX_MODEL_BYTES = 2 << 30
# These leave room for the longer names and headers of merged models and optimizer state.
MAX_MODEL_HEADER_BYTES = 4 << 20
MAX_MODEL_NAME_LENGTH = 512


def describe_model(model: Buffer, spec: TaskSpec, whole_model: Buffer | None = None) -> ModelInfo:
    """Check a task's initial model, a safetensors file, and return the facts about it.

    With whole_model, `model` is that file with placeholders for its frozen tensors.
    """
    if whole_model is None:
        whole_model = model
    else:
        compute_model_norm(whole_model)  # It refuses values that are not finite.
    _check_limit("the model", len(whole_model), MAX_MODEL_BYTES, "bytes")
    # A header longer than the file means another file format, which parse_layout reports.
    if (header_size := get_header_size(model)) <= len(model):
        _check_limit("the model's header", header_size, MAX_MODEL_HEADER_BYTES, "bytes")
    layout = parse_layout(model)
    naming = read_naming(layout)
    for name in layout.tensors:
        _check_limit(f"tensor name {name[:40]!r}", len(name), MAX_MODEL_NAME_LENGTH, "characters")
    if SCALES_TENSOR in layout.tensors:
        raise LomaraError("invalid", f"tensor name {SCALES_TENSOR!r} is reserved")
    parameter_count = sum(entry.element_count for entry in layout.tensors.values())
    if parameter_count == 0:
        raise LomaraError("invalid", "the model has no parameters")
    buffer_tensors = spec.optimizer.buffer_tensors
    warnings: list[str] = []
    if spec.merge_family is None:
        _check_patterns("optimizer.buffer_tensors", buffer_tensors, layout)
    else:  # A family shares its patterns, which may name the head of a later member.
        warnings += (
            f"optimizer.buffer_tensors pattern {pattern!r} matches no tensor of task "
            f"{spec.name!r}; it has no effect unless another member's head has one"
            for pattern in _list_unmatched_patterns(buffer_tensors, layout.tensors)
        )
        _check_ties(naming.ties, spec)
    _check_patterns("variance_tensors", spec.variance_tensors or (), layout)
    statistics = find_unnamed_statistics(whole_model, spec)
    patterns = (*buffer_tensors, *statistics.means, *statistics.variances)
    statistic_names = frozenset(name for name in layout.tensors if is_statistic(name, patterns))
    info = ModelInfo(
        update_bytes=get_update_layout(layout, spec.encoding, statistic_names).size,
        parameter_count=parameter_count,
        has_declared_order=naming.is_ordered or len(naming.names) == 1,
        names_digest=compute_names_digest(naming.names),
        content_digest=compute_content_digest(
            whole_model, has_tensor_order=bool(spec.tensor_order)
        ),
        earlier_digests=list_earlier_digests(model),
        norm=compute_model_norm(model),
    )
    info.mean_tensors, info.variance_tensors, info.has_unknown_statistics = statistics
    info.quantized_size = measure_quantized_size(layout, statistic_names)
    info.warnings = tuple(warnings) if spec.max_versions != 0 else ()
    if spec.merge_family is not None:
        trunk = _get_trunk_types(layout, spec)
        trunk_layout = create_layout(trunk)
        trunk_update = get_update_layout(trunk_layout, spec.encoding, statistic_names)
        info.trunk_update_bytes = trunk_update.size
        info.trunk_signature = compute_digest(msgspec.json.encode(sorted(trunk.items())))
        entries = [layout.tensors[name] for name in sorted(trunk)]
        info.trunk_digest = compute_digest(*(memoryview(model)[x.start : x.end] for x in entries))
        head = {
            name: TensorType(entry.dtype, entry.shape)
            for name, entry in layout.tensors.items()
            if name not in trunk
        }
        info.trunk_quantized_size = measure_quantized_size(trunk_layout, statistic_names)
        info.trunk_header_bytes = _measure_headers(trunk, "", patterns)
        info.head_header_bytes = _measure_headers(head, f"{spec.name}/", patterns)
        member_entry = encode_member_naming(layout, Member(spec.name))
        info.head_header_bytes["fedavg"] += len(msgspec.json.encode(member_entry)) - len("{}")
    return info


def _check_ties(ties: dict[str, str], spec: TaskSpec) -> None:
    """One tensor cannot be both the task's own and shared with its family."""
    for names in ties.items():
        head_names = [name for name in names if matches_any(name, spec.head_tensors)]
        if len(head_names) == 1:
            (trunk_name,) = set(names) - set(head_names)
            raise LomaraError(
                "invalid",
                f"task {spec.name!r} ties head tensor {head_names[0]!r} to trunk tensor "
                f"{trunk_name!r}; make `head_tensors` match both names or neither, or untie them",
            )


def _measure_headers(
    types: dict[str, TensorType], prefix: str, statistic_patterns: tuple[str, ...]
) -> dict[str, int]:
    """Return the least bytes that `types` add to a merged model's header, and to each state's.

    The other tensors of the job can only raise their offsets.
    """
    parameters = {
        name: TensorType(get_sum_dtype(item.dtype), item.shape)
        for name, item in types.items()
        if not (is_integer(item.dtype) or is_statistic(name, statistic_patterns))
    }
    files = {"fedavg": {prefix + name: item for name, item in types.items()}} | {
        optimizer: {
            f"{x}/{prefix}{name}": item for x in moments for name, item in parameters.items()
        }
        for optimizer, moments in MOMENT_NAMES.items()
        if moments
    }
    return {optimizer: len(encode_header(x)) - len("{}") for optimizer, x in files.items()}


def check_family_patterns(members: Sequence[tuple[TaskSpec, Buffer]]) -> None:
    """If `members` are a whole merge family, each of its buffer_tensors must match a tensor."""
    if any(spec.merge_size > len(members) for spec, _ in members):
        return
    names = {name for _, model in members for name in parse_layout(model).tensors}
    spec = members[0][0]
    if patterns := _list_unmatched_patterns(spec.optimizer.buffer_tensors, names):
        raise LomaraError(
            "invalid",
            f"optimizer.buffer_tensors pattern {patterns[0]!r} matches no tensor; "
            f"the models of merge_family {spec.merge_family!r} have {format_names(names)}",
        )


def compute_model_norm(model: Buffer) -> float:
    """Return the L2 norm of the floating-point tensors, which must be finite, without masks."""
    total = unmasked_total = 0.0
    for name, entry in parse_layout(model).tensors.items():
        if not is_integer(entry.dtype):
            values = view_components(model, entry)
            total += (squares := sum_squares(values))
            if not math.isfinite(total):
                raise LomaraError(
                    "invalid", f"tensor {name!r} has NaN, infinity or a magnitude above 1e150"
                )
            # Before the first round, a trainable bias can have the values of an additive mask.
            is_vector = len(entry.shape) < 2
            magnitude = MIN_MASK_MAGNITUDE if is_vector else choose_min_mask_magnitude(values)
            if squares >= magnitude**2:
                blocks = (values[x : x + BLOCK_SIZE] for x in range(0, values.size, BLOCK_SIZE))
                squares = sum(sum_unmasked_squares(block, block, magnitude) for block in blocks)
            unmasked_total += squares
    return math.sqrt(unmasked_total)


def _check_limit(subject: str, value: int, limit: int, unit: str) -> None:
    if value > limit:
        raise LomaraError("too_large", f"{subject} has {value} {unit}; the limit is {limit}")


def _list_unmatched_patterns(patterns: tuple[str, ...], names: Collection[str]) -> list[str]:
    name_set = set(names)
    return [pattern for pattern in patterns if not select_matches(name_set, pattern)]


def _check_patterns(key: str, patterns: tuple[str, ...], layout: Layout) -> None:
    if unmatched := _list_unmatched_patterns(patterns, layout.tensors):
        raise LomaraError(
            "invalid",
            f"{key} pattern {unmatched[0]!r} matches no tensor; "
            f"the model has {format_names(layout.tensors)}",
        )


def _get_trunk_types(layout: Layout, spec: TaskSpec) -> dict[str, TensorType]:
    if not spec.head_tensors:
        raise LomaraError(
            "invalid", f"merge_family={spec.merge_family!r} needs at least one head_tensors pattern"
        )
    _check_patterns("head_tensors", spec.head_tensors, layout)
    trunk = {
        name: TensorType(entry.dtype, entry.shape)
        for name, entry in layout.tensors.items()
        if not matches_any(name, spec.head_tensors)
    }
    if not trunk:
        raise LomaraError(
            "invalid", f"head_tensors={spec.head_tensors} matches every tensor: no trunk is left"
        )
    for name in trunk:
        task, separator, remainder = name.partition("/")
        if separator and task == spec.name and matches_any(remainder, spec.head_tensors):
            raise LomaraError(
                "invalid",
                f"trunk tensor {name!r} has the merged name of a head tensor of task {task!r}; "
                "rename the tensor or the task",
            )
    return trunk
