"""The version of this installation. The build reads it too, so it needs only the standard library.

It is RELEASE and a digest of the package's source. Two different sources therefore never share a
version, also without git history, and pip replaces one with the other.
"""

import hashlib
from functools import cache
from pathlib import Path

RELEASE = "0.6.0"
_SOURCE_SUFFIXES = (".py", ".js", ".css", ".html", ".toml")


def compute_version(package_directory: Path) -> str:
    digest = hashlib.sha256()
    paths = (path for path in package_directory.rglob("*") if path.suffix in _SOURCE_SUFFIXES)
    for name in sorted(path.relative_to(package_directory).as_posix() for path in paths):
        if "/." not in f"/{name}":  # Editors and archivers leave hidden files.
            content = (package_directory / name).read_bytes().replace(b"\r\n", b"\n")
            digest.update(b"%s\0%d\0%s" % (name.encode(), len(content), content))
    # With the letter, no tool normalizes a label of digits as a number.
    return f"{RELEASE}+s{digest.hexdigest()[:8]}"


@cache
def get_version() -> str:
    """A server calls this at its start, because an upgrade may later replace the files."""
    return compute_version(Path(__file__).parents[1])
