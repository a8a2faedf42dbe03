"""Typed TOML files."""

import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from lomara.protocol.errors import ErrorCode, LomaraError
from lomara.protocol.validation import convert_table
from lomara.runtime.files import write_file_atomically

T = TypeVar("T")

MAX_TOML_BYTES = 16_000_000


def read_toml(path: Path) -> dict[str, Any]:
    """Parse a UTF-8 TOML file, with or without a byte-order mark."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_TOML_BYTES + 1)
    except OSError as error:
        code: ErrorCode = "not_found" if isinstance(error, FileNotFoundError) else "invalid"
        raise LomaraError(code, f"{path}: {error.strerror}") from error
    if len(content) > MAX_TOML_BYTES:
        raise LomaraError("too_large", f"{path}: expected at most {MAX_TOML_BYTES} bytes")
    try:
        return tomllib.loads(content.decode("utf-8-sig"))
    except UnicodeDecodeError as error:
        raise LomaraError("invalid", f"{path}: expected UTF-8 text: {error}") from error
    except (ValueError, RecursionError) as error:
        raise LomaraError("invalid", f"{path}: invalid TOML: {error}") from error


def load_toml(path: Path, target_type: type[T]) -> T:
    return convert_table(read_toml(path), target_type, path)


def save_toml(path: Path, value: msgspec.Struct) -> None:
    """Write a struct atomically. TOML has no null, so fields that are None are omitted."""
    write_file_atomically(path, tomli_w.dumps(_drop_nulls(msgspec.to_builtins(value))).encode())


def _drop_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _drop_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_drop_nulls(item) for item in value]
    return value
