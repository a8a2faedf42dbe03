"""Conversion of parsed tables to structs, with errors that name the key and its expected value."""

import difflib
import reprlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, Union, get_args, get_origin

import msgspec
from msgspec import inspect

from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Name

T = TypeVar("T")

_NAME_DESCRIPTION = (
    "a name of up to 64 letters, digits, '_', '.' and '-' that starts with a letter or a digit"
)
_BOUND_PHRASES = {"gt": "above", "ge": "at least", "lt": "below", "le": "at most"}


def convert_table(table: Mapping[str, Any], target_type: type[T], source: Path | str) -> T:
    """Validate parsed TOML or JSON. An error names `source`, the key and the expected value."""
    try:
        return msgspec.convert(table, target_type)
    except msgspec.ValidationError as error:
        message = _explain_error(table, target_type, error, _list_keys(target_type))
        raise LomaraError("invalid", f"{source}: {message}") from error


def _explain_error(
    value: Any, annotation: Any, error: msgspec.ValidationError, top_keys: set[str], key: str = ""
) -> str:
    """Describe the innermost part of `value` that made msgspec.convert raise `error`."""
    base_type = _unwrap_type(annotation)
    for child_key, child, child_annotation in _list_children(value, base_type, key):
        try:
            msgspec.convert(child, child_annotation)
        except msgspec.ValidationError as child_error:
            return _explain_error(child, child_annotation, child_error, top_keys, child_key)
    if _is_struct(base_type) and isinstance(value, dict):
        return _explain_table_error(value, base_type, error, top_keys, key)
    expected = _describe_type(inspect.type_info(annotation))
    return f"key `{key}`: expected {expected}, got {reprlib.repr(value)}"


def _explain_table_error(
    table: dict[str, Any],
    struct_type: Any,
    error: msgspec.ValidationError,
    top_keys: set[str],
    key: str,
) -> str:
    fields = {field.encode_name: field for field in msgspec.structs.fields(struct_type)}
    unknown_names = [name for name in table if name not in fields]
    if unknown_names and struct_type.__struct_config__.forbid_unknown_fields:
        name = unknown_names[0][:100]
        if name in top_keys:
            return (
                f"unknown key `{_join_key(key, name)}`: `{name}` is a top-level key, "
                "so a TOML file needs it above the first [table]"
            )
        similar_names = difflib.get_close_matches(name, fields, n=1)
        expected = f"`{similar_names[0]}`" if similar_names else "one of " + ", ".join(fields)
        return f"unknown key `{_join_key(key, name)}`: expected {expected}"
    for name, field in fields.items():
        if field.required and name not in table:
            expected = _describe_type(inspect.type_info(field.type))
            return f"missing key `{_join_key(key, name)}`: expected {expected}"
    # The struct's __post_init__ refused the combination of values.
    return f"key `{key}`: {error}" if key else str(error)


def _list_keys(annotation: Any) -> set[str]:
    return set(annotation.__struct_encode_fields__ if _is_struct(annotation) else ())


def _list_children(value: Any, base_type: Any, key: str) -> Iterator[tuple[str, Any, Any]]:
    """Yield the key, value and annotation of each element of a table or an array."""
    origin, arguments = get_origin(base_type), get_args(base_type)
    if isinstance(value, dict) and _is_struct(base_type):
        for field in msgspec.structs.fields(base_type):
            if field.encode_name in value:
                yield _join_key(key, field.encode_name), value[field.encode_name], field.type
    elif isinstance(value, dict) and origin is dict:
        for name, item in value.items():
            yield _join_key(key, name), name, arguments[0]
            yield _join_key(key, name), item, arguments[1]
    elif isinstance(value, list | tuple) and origin in (list, tuple, set, frozenset):
        if origin is not tuple or arguments[-1] is Ellipsis:
            arguments = arguments[:1] * len(value)
        for index, (item, item_annotation) in enumerate(zip(value, arguments, strict=False)):
            yield f"{key}[{index}]", item, item_annotation


def _unwrap_type(annotation: Any) -> Any:
    """Strip constraints and `| None`."""
    origin = get_origin(annotation)
    arguments = [argument for argument in get_args(annotation) if argument is not NoneType]
    if origin is Annotated or (origin in (Union, UnionType) and len(arguments) == 1):
        return _unwrap_type(arguments[0])
    return annotation


def _is_struct(annotation: Any) -> bool:
    return isinstance(annotation, type) and issubclass(annotation, msgspec.Struct)


def _join_key(parent: str, name: str) -> str:
    return f"{parent}.{name}" if parent else name


def _describe_type(info: inspect.Type) -> str:
    match info:
        case inspect.Metadata(extra_json_schema={"description": str(description)}):
            return description
        case inspect.Metadata():
            return _describe_type(info.type)
        case inspect.UnionType():
            members = [member for member in info.types if not isinstance(member, inspect.NoneType)]
            # An alternative after an array would read as an alternative for its items.
            members.sort(key=lambda member: isinstance(member, inspect.CollectionType))
            return " or ".join(map(_describe_type, members))
        case inspect.LiteralType():
            return " or ".join(map(repr, info.values))
        case inspect.BoolType():
            return "true or false"
        case inspect.IntType() | inspect.FloatType():
            noun = "an integer" if isinstance(info, inspect.IntType) else "a number"
            bounds = {phrase: getattr(info, name) for name, phrase in _BOUND_PHRASES.items()}
            phrases = [
                f"{phrase} {bound:g}" for phrase, bound in bounds.items() if bound is not None
            ]
            return f"{noun} ({', '.join(phrases)})" if phrases else noun
        case inspect.StrType() if info == inspect.type_info(Name):
            return _NAME_DESCRIPTION
        case inspect.StrType(pattern=str(pattern)):
            return f"a string that matches {pattern}"
        case inspect.StrType():
            return "a string" + _describe_length(info)
        case inspect.TupleType():
            return f"an array of {len(info.item_types)} values"
        case inspect.CollectionType():
            return f"an array{_describe_length(info)}, each item {_describe_type(info.item_type)}"
        case inspect.DictType():
            return "a table" + _describe_length(info)
        case inspect.StructType():
            return "a table"
    return "another type of value"


def _describe_length(info: inspect.StrType | inspect.CollectionType | inspect.DictType) -> str:
    bounds = {"at least": info.min_length, "at most": info.max_length}
    phrases = [f"{phrase} {bound}" for phrase, bound in bounds.items() if bound is not None]
    return f" of length {' and '.join(phrases)}" if phrases else ""
