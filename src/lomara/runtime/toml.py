"""Typed TOML files."""

import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from lomara.protocol.errors import ErrorCode, LomaraError
from lomara.protocol.validation import convert_table
from lomara.runtime.files import write_file_atomically

T = TypeVar("T")

MAX_TOML_BYTES = 16_000_000

_ENCODING_ADVICE = 'save the file as UTF-8, not as UTF-16 ("Unicode") or Windows-1252 ("ANSI")'
# By a word in the character's Unicode name. The first match applies.
_CHARACTER_ADVICE = {
    "QUOTATION": 'replace curly quotes with straight quotes (")',
    "ZERO WIDTH": "delete this invisible character",
    "SPACE": "replace this no-break space or other special space with an ordinary space",
    "CARRIAGE": "save the file with LF or CRLF line endings",
    "": "outside a quoted string, use its ASCII equivalent",
}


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
        text = content.decode("utf-8-sig")
        return tomllib.loads(text)
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise LomaraError(
            "invalid", f"{path}: line {line_number} is not UTF-8 text; {_ENCODING_ADVICE}"
        ) from error
    except (ValueError, RecursionError) as error:
        cause = _explain_syntax_error(text, str(error))
        raise LomaraError("invalid", f"{path}: invalid TOML: {error}{cause}") from error


def _explain_syntax_error(text: str, message: str) -> str:
    """Name what an editor put into the failing line, which tomllib's message does not show."""
    if "\0" in text:
        return f": it contains NUL characters; {_ENCODING_ADVICE}"
    lines = text.replace("\r\n", "\n").split("\n")
    position = re.search(r"at line (\d+), column (\d+)", message)
    line_number, column = map(int, position.groups()) if position else (len(lines), 1)
    line = lines[line_number - 1]
    for character in line[column - 1 : column] + line:
        name = unicodedata.name(character, "CARRIAGE RETURN" if character == "\r" else "")
        if name and not character.isalnum() and not " " <= character <= "~":
            advice = next(advice for word, advice in _CHARACTER_ADVICE.items() if word in name)
            return f": line {line_number} has U+{ord(character):04X} {name}; {advice}"
    if "\\" in line:
        return ": write a backslash as \\\\, or put the value in 'single quotes'"
    if message.startswith("Invalid value"):
        return ': expected "quoted text", a number, true, false or an [array]'
    return ""


def load_toml(path: Path, target_type: type[T]) -> T:
    return convert_table(read_toml(path), target_type, path)


def encode_toml(value: msgspec.Struct) -> bytes:
    """TOML has no null, so fields that are None are omitted."""
    return tomli_w.dumps(_drop_nulls(msgspec.to_builtins(value))).encode()


def save_toml(path: Path, value: msgspec.Struct) -> None:
    write_file_atomically(path, encode_toml(value))


def _drop_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _drop_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_drop_nulls(item) for item in value]
    return value
