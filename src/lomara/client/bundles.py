"""The calls about bundles, available as `Client.bundles`."""

import os
import tempfile
from pathlib import Path

from lomara.client.session import Session, decode_reply
from lomara.protocol import bundles, routes, site_api
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_directory_atomically
from lomara.runtime.paths import expand_path
from lomara.runtime.toml import load_toml
from lomara.security.credentials import Credentials


class Bundles:
    def __init__(self, session: Session, credentials: Credentials) -> None:
        self._session = session
        self._credentials = credentials

    def push_bundle(
        self, directory: str | os.PathLike[str], tenant: str | None = None, entry: str | None = None
    ) -> site_api.BundleInfo:
        """Store a directory's files. `entry` replaces that of its bundle.toml."""
        try:
            files = read_directory(expand_path(directory))
        except OSError as error:
            message = f"cannot read {error.filename or directory}: {error.strerror}"
            raise LomaraError("invalid", message) from error
        if entry is not None:
            files = bundles.replace_entry(files, entry)
        route = routes.PUSH_BUNDLE
        return self._session.send(
            route.method,
            route.format_path(tenant=self._credentials.select_scope("member", tenant, "tenant")),
            lambda reply: decode_reply(reply, route),
            [bundles.pack_bundle(files)],
            is_transfer=True,
        )

    def list_bundles(self) -> list[site_api.BundleInfo]:
        return self._session.call(routes.LIST_BUNDLES).bundles

    def read_files(self, digest: str) -> dict[str, bytes]:
        """Return the contents by path, after checking them against `digest`."""
        route = routes.PULL_BUNDLE
        archive = self._session.send(
            route.method, route.format_path(bundle=digest), lambda r: r.read(), is_transfer=True
        )
        return bundles.unpack_verified_bundle(archive, digest)

    def pull_bundle(self, digest: str, output_directory: str | os.PathLike[str]) -> None:
        try:
            self._write_files(digest, expand_path(output_directory))
        except OSError as error:
            message = f"cannot write {output_directory}: {error.strerror}"
            raise LomaraError("invalid", message) from error

    def _write_files(self, digest: str, directory: Path) -> None:
        if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
            raise LomaraError("conflict", f"{directory} exists; expected a new or empty directory")
        files = self.read_files(digest)
        if not directory.exists():
            write_directory_atomically(directory, files)
            return
        # It may be a working directory, a mount point or a link, so it is not replaced.
        with tempfile.TemporaryDirectory(dir=directory, prefix=".incomplete-") as temporary:
            write_directory_atomically(staging_directory := Path(temporary, "files"), files)
            for path in list(staging_directory.iterdir()):
                path.rename(directory / path.name)

    def delete_bundle(self, digest: str, tenant: str | None = None) -> None:
        """Delete a bundle that no task names and that has never run."""
        tenant = self._credentials.select_scope("member", tenant, "tenant")
        self._session.call(routes.DELETE_BUNDLE, tenant=tenant, bundle=digest)


def read_directory(directory: Path) -> dict[str, bytes]:
    """Return the files that belong in a bundle. Every site can read them."""
    if not directory.is_dir():
        raise LomaraError("invalid", f"{directory} is not a directory")
    files: dict[str, bytes] = {}
    byte_count, pending = 0, [directory]
    while pending:
        for path in pending.pop().iterdir():
            name = path.relative_to(directory).as_posix()
            if bundles.is_ignored(name) or os.path.exists(path / "pyvenv.cfg"):
                continue
            if path.is_symlink() or not (path.is_dir() or path.is_file()):
                raise LomaraError("invalid", f"{path} is a link or a special file; expected a copy")
            if path.is_dir():
                pending.append(path)
                continue
            byte_count += path.stat().st_size
            bundles.check_bundle_size(len(files) + 1, byte_count)
            files[name] = path.read_bytes()
            bundles.refuse_private_key(str(path), files[name])
    if bundles.SETTINGS_FILE_NAME in files:  # This reader names the cause of a syntax error.
        load_toml(directory / bundles.SETTINGS_FILE_NAME, bundles.BundleSettings)
    return files
