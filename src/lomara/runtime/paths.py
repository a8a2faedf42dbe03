"""Paths that users write in files, options and environment variables, where no shell sees them."""

import os
import re
from pathlib import Path

from lomara.protocol.errors import LomaraError

# `scheme://...`, `host:/...` or `user@host:...`. pathlib reduces the two slashes to one.
_REMOTE_PATH = re.compile(r"[\w.+@-]+:(/|$)|[\w.-]+@([A-Za-z][\w.-]*|\d+(\.\d+){3}):")


def _require_local_path(text: str) -> None:
    if _REMOTE_PATH.match(text):
        raise LomaraError(
            "invalid",
            f"{text!r} is not a local path. Lomara reads and writes only local or mounted file "
            "systems, so copy the files with that storage's own tool. For a local file of this "
            "name, pass its absolute path",
        )


def expand_path(path: str | os.PathLike[str], base_directory: Path = Path()) -> Path:
    """Expand `~`, `~user` and `$NAME`. A relative result starts at base_directory.

    A path that exists as written is not expanded, so data that is stored there is still found.
    """
    text = os.fspath(path)
    if "\0" in text:
        raise LomaraError("invalid", f"the path {text!r} contains a NUL character")
    _require_local_path(text)
    is_literal = "~" not in text and "$" not in text  # Then a hung file system cannot block this.
    if is_literal or (text != "~" and os.path.lexists(base_directory / text)):
        return base_directory / text
    expanded = Path(os.path.expanduser(os.path.expandvars(text)))
    _require_local_path(str(expanded))
    for index, part in enumerate(expanded.parts):
        if part.startswith("$") or (index == 0 and part.startswith("~")):
            raise LomaraError(
                "invalid", f"the path {text!r} has {part}, which names no known user or variable"
            )
    return base_directory / expanded


def expand_key_path(file_path: Path, key: str, value: str) -> str:
    """Expand the value of `key` in the file at file_path, starting at that file's directory.

    Symbolic links are kept: a virtual environment's interpreter is one.
    """
    try:
        return str(expand_path(value, file_path.absolute().parent))
    except LomaraError as error:
        raise LomaraError("invalid", f"{file_path}: key `{key}`: {error.message}") from None
