"""A bundle: a trainer's files as one zip archive, which its SHA-256 digest identifies.

The same files always give the same archive. It is uncompressed and has no times, permissions or
links, so the files that an administrator reads are all that it contains.
"""

import hashlib
import io
import re
import stat
import tomllib
import zipfile
import zlib
from collections.abc import Mapping
from pathlib import PurePosixPath
from typing import Annotated, Literal

import tomli_w
from msgspec import Meta, Struct

from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.errors import LomaraError
from lomara.protocol.validation import convert_table

MAX_BUNDLE_BYTES = 32_000_000  # Of all files.
MAX_FILE_COUNT = 2000
MAX_ARCHIVE_BYTES = MAX_BUNDLE_BYTES + MAX_FILE_COUNT * 1000
SETTINGS_FILE_NAME = "bundle.toml"

Entry = Annotated[
    str, Meta(pattern=r"^[\w.]+(:[\w.]+)?\Z", description="`module` or `module:name`")
]
BundleFiles = Mapping[str, bytes]  # Contents by relative path.

_MAX_PATH_BYTES = 255
# A PEM or PGP header, then its fields or Base64 text. In source code and JSON, quotes and
# escapes separate them. Code that only names the header does not match.
_PRIVATE_KEY_PATTERN = re.compile(
    rb"-----BEGIN [A-Z0-9 ]{0,30}PRIVATE KEY(?: BLOCK)?-----"
    rb"(?:[\s\"',#]|\\[rn])++(?:Proc-Type:|Version:|Comment:|[A-Za-z0-9+/]{40})"
)
_UNIX_SYSTEM = 3
_ARCHIVE_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, OSError, RuntimeError, ValueError)


class BundleSettings(Struct, forbid_unknown_fields=True):
    """bundle.toml, which is optional."""

    entry: Entry = "trainer"
    arrays: ArrayShapes = {}  # A site's approval of the bundle lets these leave its boxes.
    format_version: Literal[1] = 1


def compute_bundle_digest(archive: bytes) -> str:
    return hashlib.sha256(archive).hexdigest()


def is_ignored(path: str) -> bool:
    """Hidden files often hold secrets, and bytecode could run instead of the reviewed source."""
    parts = PurePosixPath(path).parts
    return path.endswith((".pyc", ".pyo")) or any(
        part.startswith(".") or part in ("__pycache__", "__MACOSX") for part in parts
    )


def check_bundle_size(file_count: int, byte_count: int) -> None:
    if file_count > MAX_FILE_COUNT or byte_count > MAX_BUNDLE_BYTES:
        raise LomaraError(
            "too_large",
            f"a bundle has at most {MAX_FILE_COUNT} files and {MAX_BUNDLE_BYTES} bytes; "
            "leave out data, model weights and installed packages",
        )


def refuse_private_key(path: str, content: bytes) -> None:
    is_key_file = content.startswith(b"-----BEGIN") and b"PRIVATE KEY-----" in content
    # Without its NUL bytes, the ASCII text of a UTF-16 file matches too.
    if is_key_file or _PRIVATE_KEY_PATTERN.search(content.replace(b"\0", b"")):
        raise LomaraError("invalid", f"{path} is a private key, which sites could read")


def unpack_pushed_bundle(content: bytes) -> dict[str, bytes]:
    """Like unpack_bundle, with the checks that a stored bundle need not pass."""
    files = unpack_bundle(content)
    for path, file_content in files.items():
        refuse_private_key(path, file_content)
    return files


def pack_bundle(files: BundleFiles) -> bytes:
    _validate_files(files)
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for path in sorted(files):
            member = zipfile.ZipInfo(path)
            member.create_system, member.external_attr = _UNIX_SYSTEM, (stat.S_IFREG | 0o644) << 16
            archive.writestr(member, files[path])
    return buffer.getvalue()


def unpack_bundle(content: bytes) -> dict[str, bytes]:
    """Return the files of any zip archive. Their paths are safe to join to a directory."""
    files = {}
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            members = [member for member in archive.infolist() if member.filename[-1:] != "/"]
            for member in members:
                _validate_path(member.filename)
            members = [member for member in members if not is_ignored(member.filename)]
            check_bundle_size(len(members), sum(member.file_size for member in members))
            for member in members:
                _validate_member(member, is_repeated=member.filename in files)
                with archive.open(member) as file:
                    files[member.filename] = file.read(member.file_size)
    except _ARCHIVE_ERRORS as error:
        raise LomaraError("invalid", f"the bundle is not a valid zip archive: {error}") from error
    _validate_files(files)
    return files


def unpack_verified_bundle(archive: bytes, expected_digest: str) -> dict[str, bytes]:
    if (digest := compute_bundle_digest(archive)) != expected_digest:
        raise LomaraError("corrupt", f"the bundle has digest {digest}; expected {expected_digest}")
    return unpack_bundle(archive)


def read_entry(files: BundleFiles) -> str:
    return read_settings(files).entry


def replace_entry(files: BundleFiles, entry: str) -> dict[str, bytes]:
    arrays = read_settings(files).arrays
    table = {"entry": entry, "arrays": arrays} if arrays else {"entry": entry}
    return {**files, SETTINGS_FILE_NAME: tomli_w.dumps(table).encode()}


def read_settings(files: BundleFiles) -> BundleSettings:
    try:
        table = tomllib.loads(files.get(SETTINGS_FILE_NAME, b"").decode("utf-8-sig"))
    except (ValueError, RecursionError) as error:
        raise LomaraError("invalid", f"{SETTINGS_FILE_NAME}: invalid TOML: {error}") from error
    return convert_table(table, BundleSettings, SETTINGS_FILE_NAME)


def _validate_member(member: zipfile.ZipInfo, is_repeated: bool) -> None:
    if is_repeated:
        reason = "appears twice"
    elif stat.S_IFMT(member.external_attr >> 16) not in (0, stat.S_IFREG):
        reason = "is a link or a special file"
    elif member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
        reason = "has a compression other than deflate"  # Their output cannot be bounded.
    else:
        return
    raise LomaraError("invalid", f"the bundle's file {member.filename!r} {reason}")


def _validate_path(path: str) -> None:
    if (
        not path.isprintable()
        or len(path.encode()) > _MAX_PATH_BYTES
        or re.search(r"[\\:]", path)
        or any(part in ("", ".", "..") for part in path.split("/"))
    ):
        raise LomaraError(
            "invalid",
            f"the bundle has the path {path[:300]!r}; expected a relative path of at most "
            f"{_MAX_PATH_BYTES} bytes without '..', '\\', ':' or control characters",
        )


def _validate_files(files: BundleFiles) -> None:
    check_bundle_size(len(files), sum(map(len, files.values())))
    # On a reviewer's case-insensitive disk, one of two such files would replace the other.
    folded_paths: set[str] = set()
    for path in sorted(files, key=len):
        _validate_path(path)
        folded = PurePosixPath(path.casefold())
        if not folded_paths.isdisjoint(map(str, (folded, *folded.parents))):
            raise LomaraError("invalid", f"the bundle's path {path!r} collides with another file")
        folded_paths.add(str(folded))
    entry = read_entry(files)
    module_path = entry.partition(":")[0].replace(".", "/")
    if files.keys().isdisjoint((f"{module_path}.py", f"{module_path}/__init__.py")):
        raise LomaraError(
            "invalid",
            f"the bundle has no {module_path}.py for its entry {entry!r}; name the trainer's "
            f'module in {SETTINGS_FILE_NAME}, as in entry = "module:name"',
        )
