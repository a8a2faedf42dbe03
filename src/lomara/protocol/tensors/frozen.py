"""Dividing a model into its frozen tensors and the rest, and joining the two again.

The stored model keeps an empty placeholder under each frozen name. So its order, ties and heads
mean what they do in the whole model, and its updates and sums need no rule for frozen tensors.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.digests import compute_digest
from lomara.protocol.tensors.layout import (
    Buffer,
    Layout,
    TensorType,
    create_layout,
    format_names,
    parse_layout,
)
from lomara.protocol.tensors.naming import ORDER_KEY, TensorNaming, encode_order, read_naming
from lomara.protocol.tensors.patterns import select_matches
from lomara.protocol.values import FileInfo

PLACEHOLDER_SHAPE = (0,)
_EXCEPTION_PREFIX = "!"


class ModelParts(NamedTuple):
    """The layouts of two files. That of `frozen` depends only on its tensors."""

    stored: Layout
    frozen: Layout


def select_frozen_names(
    layout: Layout, patterns: Sequence[str], local_patterns: Sequence[str] = ()
) -> set[str]:
    """Return the stored names that no update has: those of `frozen_tensors` and `local_tensors`."""
    keys = {"frozen_tensors": list(patterns), "local_tensors": list(local_patterns)}
    keys = {key: items for key, items in keys.items() if items} or {"frozen_tensors": []}
    naming = read_naming(layout)
    selected = {name for item in keys.items() for name in select_names(naming, *item)}
    if not any(x.element_count for name, x in layout.tensors.items() if name not in selected):
        subject = " with ".join(f"{key}={items}" for key, items in keys.items())
        raise LomaraError("invalid", f"{subject} selects every tensor: none is left to train")
    return selected & layout.tensors.keys()


def select_names(naming: TensorNaming, key: str, patterns: Sequence[str]) -> set[str]:
    """Return the names that the patterns of `key` select. The last matching pattern decides."""
    selected: set[str] = set()
    names = set(naming.names)
    for pattern in patterns:
        matches = select_matches(names, pattern.removeprefix(_EXCEPTION_PREFIX))
        if not matches:
            raise LomaraError(
                "invalid",
                f"{key} pattern {pattern!r} matches no tensor; "
                f"the model has {format_names(naming.names)}",
            )
        if pattern.startswith(_EXCEPTION_PREFIX):
            selected -= matches
        else:
            selected |= matches
    for name, target in naming.ties.items():
        if (name in selected) != (target in selected):
            raise LomaraError(
                "invalid",
                f"the model ties {name!r} to {target!r}; make `{key}` match both names "
                "or neither, or untie them",
            )
    if not selected:
        raise LomaraError(
            "invalid",
            f"{key}={list(patterns)} selects no tensor; a pattern with `!` only makes "
            """an exception to the earlier ones, as in ["*", "!head.*"]""",
        )
    return selected


def _get_types(layout: Layout) -> dict[str, TensorType]:
    return {name: TensorType(entry.dtype, entry.shape) for name, entry in layout.tensors.items()}


def plan_model_parts(
    layout: Layout,
    metadata: Mapping[str, str],
    patterns: Sequence[str],
    local_patterns: Sequence[str] = (),
) -> ModelParts:
    """Divide a submitted file, whose versions will have `metadata`."""
    layout = Layout(layout.header, layout.tensors, metadata, layout.size)
    types, names = _get_types(layout), select_frozen_names(layout, patterns, local_patterns)
    if ORDER_KEY not in metadata:  # Both files are canonical, which loses the submitted sequence.
        metadata = {**metadata, **encode_order(read_naming(layout).names, is_declared=False)}
    placeholders = {name: TensorType(types[name].dtype, PLACEHOLDER_SHAPE) for name in names}
    frozen = create_layout({name: types[name] for name in names})
    return ModelParts(create_layout(types | placeholders, metadata), frozen)


def create_whole_layout(parts: ModelParts) -> Layout:
    """Each part has its tensors in the result's order, so both can be read as streams."""
    return create_layout(_get_types(parts.stored) | _get_types(parts.frozen), parts.stored.metadata)


def iterate_file_parts(layout: Layout, *sources: Buffer) -> Iterator[memoryview]:
    """Yield the file of `layout`. Each tensor comes from the last of `sources` with its name."""
    entries = {
        name: (memoryview(source), entry)
        for source in sources
        for name, entry in parse_layout(source).tensors.items()
    }
    yield memoryview(layout.header)
    for name, target in layout.tensors.items():
        if target.element_count:
            source, entry = entries[name]
            yield source[entry.start : entry.end]


def describe_whole_model(stored: Buffer, frozen: Buffer) -> FileInfo:
    """Return the digest and the size of the file that a user pulls."""
    layout = create_whole_layout(ModelParts(parse_layout(stored), parse_layout(frozen)))
    return FileInfo(compute_digest(*iterate_file_parts(layout, stored, frozen)), layout.size)
