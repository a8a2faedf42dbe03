"""KEY=VALUE arguments, as a patch of a task's spec."""

import contextlib
import json
import re
import tomllib
from collections.abc import Callable, Mapping, Sequence

from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import Patch

_TABLE_KEYS = ("config", "optimizer", "privacy", "arrays")
_NAME_KEYS = ("trainer", "bundle", "best_metric")  # A digest may look like a number.
_OPENING_QUOTE = re.compile(r"""(^|\.)\s*["']""")  # As a task file has a key with a dot.
# A word needs no quotes, unless another language spells a Boolean or a missing value that way.
_WORD = re.compile(r"(?!(true|false|none|null|nan|inf)\Z)[^\W\d][\w./-]*\Z", re.IGNORECASE)
_YAML_BOOLEANS = ("yes", "no", "on", "off")


def parse_assignments(
    assignments: Sequence[str],
    unset_keys: Sequence[str],
    fetch_config: Callable[[], Mapping[str, object]] = dict,
) -> Patch:
    """fetch_config returns the task's config. It is called only for a word without quotes."""
    word_keys = set()
    items: list[tuple[str, object]] = [(key, None) for key in unset_keys]
    for assignment in assignments:
        key, separator, text = map(str.strip, assignment.partition("="))
        if not (key and separator):
            raise LomaraError(
                "invalid", f"{assignment!r}: expected KEY=VALUE, such as config.learning_rate=0.01"
            )
        items.append((key, _parse_value(key, text)))
        if _WORD.match(text):
            word_keys.add(key)
    patch: Patch = {}
    for key, value in items:
        table_key, _, name = key.partition(".")
        if _OPENING_QUOTE.search(name):
            name = _parse_quoted_name(key, name)
        is_nested = bool(name) and table_key in _TABLE_KEYS
        table = patch.setdefault(table_key, {}) if is_nested else patch
        if not isinstance(table, dict) or (name if is_nested else key) in table:
            raise LomaraError("invalid", f"key `{key}` is given twice")
        if table_key == "config" and key in word_keys:
            _check_word(key, str(value), fetch_config().get(name))
        table[name if is_nested else key] = value
    return patch


def _check_word(key: str, word: str, current_value: object) -> None:
    """A trainer that expects a Boolean would take any word as true."""
    is_boolean_word = word.lower() in _YAML_BOOLEANS and not isinstance(current_value, str)
    if is_boolean_word or isinstance(current_value, bool):
        raise LomaraError(
            "invalid",
            f"key `{key}`: expected true or false, got {word!r}; write a string as '\"{word}\"'",
        )


def _parse_quoted_name(key: str, name: str) -> str:
    with contextlib.suppress(ValueError):
        ((parsed_name, value),) = tomllib.loads(f"{name} = 0").items()
        if parsed_name and value == 0:
            return parsed_name
    raise LomaraError(
        "invalid",
        f'key `{key}`: expected one key in the table, such as config."a.b"; none is nested',
    )


def _parse_value(key: str, text: str) -> object:
    if _WORD.match(text) or (key in _NAME_KEYS and text.isalnum()):
        return text
    try:
        (value,) = tomllib.loads(f"value = {text}").values()
        json.dumps(value, allow_nan=False)
    except (ValueError, TypeError):  # Including a date, NaN and infinity.
        raise LomaraError(
            "invalid",
            f"key `{key}`: {text!r} is no number, Boolean, array or word; write it like 0.5, "
            f"true, [1, 2] or '\"some text\"', or remove the key with --unset {key}",
        ) from None
    return value
