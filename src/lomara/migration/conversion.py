"""Converts frozen structs to the live ones by field name.

A field that the live struct lacks is dropped, and a field that the frozen one lacks takes its
default. steps.DERIVED_FIELDS has the exceptions.
"""

from functools import cache
from typing import Any, TypeVar

from msgspec import Struct, inspect

from lomara.migration import steps

Target = TypeVar("Target", bound=Struct)

_get_type_info = cache(inspect.type_info)


def convert_struct(source: Struct, target_type: type[Target]) -> Target:
    target: Target = _convert_value(source, _get_type_info(target_type))
    return target


def _convert_value(value: Any, target: inspect.Type) -> Any:
    if value is None or isinstance(value, (str, int, float)):
        return value
    match target:
        case inspect.StructType():
            return target.cls(**_convert_fields(value, target))
        case inspect.DictType():
            return {key: _convert_value(item, target.value_type) for key, item in value.items()}
        case inspect.ListType():
            return [_convert_value(item, target.item_type) for item in _list_items(value)]
        case inspect.VarTupleType():
            return tuple(_convert_value(item, target.item_type) for item in _list_items(value))
        case inspect.Metadata():
            return _convert_value(value, target.type)
        case inspect.UnionType(types=[optional_type, inspect.NoneType()]):
            return _convert_value(value, optional_type)
    return value


def _list_items(value: Any) -> list[Any]:
    """The order of a set differs between processes, and so between replicas."""
    return sorted(value) if isinstance(value, set | frozenset) else list(value)


def _convert_fields(source: Struct, target: inspect.StructType) -> dict[str, Any]:
    values = {}
    for field in target.fields:
        if derive_value := steps.DERIVED_FIELDS.get((target.cls, field.name)):
            values[field.name] = derive_value(source)
        elif field.name in source.__struct_fields__:
            values[field.name] = _convert_value(getattr(source, field.name), field.type)
    return values
