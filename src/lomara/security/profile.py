"""A client profile: a directory with credentials and the coordinators' addresses."""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path
from lomara.runtime.toml import load_toml, save_toml
from lomara.security.credentials import Credentials

PROFILE_FILE_NAME = "profile.toml"


class _ProfileFile(Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    coordinators: Annotated[tuple[str, ...], Meta(min_length=1)]
    insecure: bool = False


@dataclass(frozen=True)
class Profile:
    credentials: Credentials
    coordinators: tuple[str, ...]  # host:port
    insecure: bool = False  # The cluster's worker ports have no TLS; see ClusterConfig.insecure.

    def save(self) -> None:
        """Write profile.toml beside the credentials."""
        save_toml(
            self.credentials.directory / PROFILE_FILE_NAME,
            _ProfileFile(format_version=1, coordinators=self.coordinators, insecure=self.insecure),
        )


def find_profile_directory() -> Path:
    """Return LOMARA_PROFILE, or else the operator's profile in the local cluster directory."""
    if directory := os.environ.get("LOMARA_PROFILE"):
        return expand_path(directory)
    return expand_path(os.environ.get("LOMARA_DIRECTORY", ".lomara")) / "operator"


def load_profile(directory: Path) -> Profile:
    path = directory / PROFILE_FILE_NAME
    if not path.exists():
        raise LomaraError(
            "not_found",
            f"no client profile in {directory}: name a directory that has a {PROFILE_FILE_NAME} "
            "with --profile or LOMARA_PROFILE, or start a local cluster with `lomara up`",
        )
    content = load_toml(path, _ProfileFile)
    return Profile(Credentials(directory.resolve()), content.coordinators, content.insecure)
