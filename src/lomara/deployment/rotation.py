"""Replaces both authorities, every node's key and the ticket secret, while the cluster runs.

| Step | Nodes trust | Nodes use | authority/ has |
| --- | --- | --- | --- |
| start | both generations | the old one | next/, with the new keys |
| switch | both | the new one | two certificates in each .crt, and no next/ |
| finish | the new one | the new one | one certificate in each |

Each step rewrites the cluster directory, and can be repeated after an interruption. The operator
then copies the credentials and restarts the nodes in turn. The next step checks that they have.
"""

import asyncio
import secrets
import ssl
import tempfile
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Literal

import aiohttp

from lomara.client import Client
from lomara.config import (
    ALTERNATE_SECRET_FILE_NAME,
    COORDINATOR_PORT,
    NODE_FILE_NAME,
    TICKET_SECRET_FILE_NAME,
    ClusterConfig,
    NodeSettings,
    NodeSpec,
    get_control_offset,
)
from lomara.deployment.initialize import ClusterDirectory
from lomara.protocol.api import OutdatedCertificates
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import (
    delete_directory,
    sync_directory,
    write_directory_atomically,
    write_file_atomically,
)
from lomara.runtime.probes import READINESS_PATH
from lomara.runtime.toml import load_toml
from lomara.security.certificates import (
    USER_LIFETIME,
    Authority,
    create_private_key,
    encode_certificate,
    encode_certificates,
    encode_private_key,
    load_certificate,
    load_certificates,
    save_private_key,
)
from lomara.security.credentials import Credentials
from lomara.security.identity import CLIENT_AUTHORITY_NAME, NODE_AUTHORITY_NAME, Identity

Stage = Literal["idle", "started", "switched"]

_PROBE_IDENTITY = Identity("monitor", "rotation")
_PROBE_TIMEOUT_SECONDS = 10.0
_MAX_LISTED_COUNT = 10
_COPY_ADVICE = "Copy its *.crt, *.key and *.secret from the cluster directory, and restart it"


def _get_next_directory(directory: ClusterDirectory) -> Path:
    return directory.authority_directory / "next"


def _list_authority_paths(directory: ClusterDirectory) -> list[Path]:
    return [directory.node_authority_path, directory.client_authority_path]


def get_stage(directory: ClusterDirectory) -> Stage:
    if _get_next_directory(directory).exists():
        return "started"
    has_old = any(len(load_certificates(path)) > 1 for path in _list_authority_paths(directory))
    return "switched" if has_old else "idle"


def _check_stage(directory: ClusterDirectory, cluster: ClusterConfig, *expected: Stage) -> None:
    if (stage := get_stage(directory)) not in expected:
        step = {"idle": "start", "started": "switch", "switched": "finish"}[stage]
        raise LomaraError("conflict", f"the next step is `lomara certificate rotate {step}`")
    for node in cluster.nodes:
        if not (directory.get_node_directory(node.name) / NODE_FILE_NAME).exists():
            raise LomaraError(
                "not_found",
                f"{directory.path} lacks {node.name}; use the copy of the cluster directory that "
                "added it",
            )


def start_rotation(directory: ClusterDirectory, cluster: ClusterConfig) -> None:
    _check_stage(directory, cluster, "idle", "started")
    if not (next_directory := _get_next_directory(directory)).exists():
        files = {TICKET_SECRET_FILE_NAME: secrets.token_bytes(32)}
        names = (NODE_AUTHORITY_NAME, CLIENT_AUTHORITY_NAME)
        for path, name in zip(_list_authority_paths(directory), names, strict=True):
            successor = Authority.create(name, cluster.cluster_id)
            files[path.name] = encode_certificate(successor.certificate).encode()
            files[path.with_suffix(".key").name] = encode_private_key(successor.key)
            if name == NODE_AUTHORITY_NAME:
                succession = [
                    Authority.load(path).sign_successor(successor),
                    *directory.load_succession(),
                ]
                files[directory.succession_path.name] = encode_certificates(succession).encode()
        files[ALTERNATE_SECRET_FILE_NAME] = (
            directory.authority_directory / TICKET_SECRET_FILE_NAME
        ).read_bytes()
        write_directory_atomically(next_directory, files, mode=0o600)
    for path in _list_authority_paths(directory):
        certificates = dict.fromkeys(
            [load_certificate(next_directory / path.name), *load_certificates(path)]
        )
        write_file_atomically(path, encode_certificates(certificates).encode())
    next_secret = (next_directory / TICKET_SECRET_FILE_NAME).read_bytes()
    _save_alternate_secret(directory, next_secret)
    _distribute_trust(directory, cluster)


def switch_authorities(directory: ClusterDirectory, cluster: ClusterConfig, *, force: bool) -> None:
    _check_stage(directory, cluster, "started")
    next_directory = _get_next_directory(directory)
    if not force:
        issuer = Authority.load(next_directory / directory.client_authority_path.name)
        context = _create_probe_context(issuer, directory.node_authority_path.read_text())
        _check_nodes(cluster, context, "does not trust the new authorities yet, or is down")
    for path in _list_authority_paths(directory):
        save_private_key(path.with_suffix(".key"), Authority.load(next_directory / path.name).key)
    for name in (
        TICKET_SECRET_FILE_NAME,
        ALTERNATE_SECRET_FILE_NAME,
        directory.succession_path.name,
    ):
        content = (next_directory / name).read_bytes()
        write_file_atomically(directory.authority_directory / name, content, mode=0o600)
    for node in cluster.nodes:
        settings = load_toml(directory.get_node_directory(node.name) / NODE_FILE_NAME, NodeSettings)
        directory.issue_node_credentials(node, settings, key=None)
    for credentials in _iterate_profiles(directory):
        directory.issue_credentials(credentials, credentials.load_identity(), USER_LIFETIME)
    used_directory = next_directory.rename(next_directory.with_name(f"used-{secrets.token_hex(4)}"))
    sync_directory(directory.authority_directory)
    delete_directory(used_directory)


def finish_rotation(directory: ClusterDirectory, cluster: ClusterConfig, *, force: bool) -> None:
    _check_stage(directory, cluster, "switched")
    node_authority, issuer = map(Authority.load, _list_authority_paths(directory))
    if not force:
        context = _create_probe_context(issuer, encode_certificate(node_authority.certificate))
        _check_nodes(cluster, context, "does not have its new key yet, or is down")
        if descriptions := describe_outdated_certificates(fetch_outdated_certificates(directory)):
            raise LomaraError(
                "conflict",
                "these would lose their access, because they have no certificate of the new "
                f"authority yet: {'; '.join(descriptions)}. Wait for the boxes and gateways, have "
                "the users run `lomara user renew`, or pass --force",
            )
    _save_alternate_secret(directory, b"")
    # The stage ends with the last file, after everything else is written.
    write_file_atomically(
        directory.node_authority_path, encode_certificate(node_authority.certificate).encode()
    )
    client_pem = encode_certificate(issuer.certificate).encode()
    _distribute_trust(directory, cluster, client_pem)
    write_file_atomically(directory.client_authority_path, client_pem)


def fetch_outdated_certificates(directory: ClusterDirectory) -> OutdatedCertificates:
    with Client(directory.operator_directory) as client:
        prefix = Authority.load(directory.client_authority_path).serial_prefix
        outdated = client.admin.list_outdated_certificates(prefix)
    if outdated.user_record_start:
        old_authority = load_certificates(directory.client_authority_path)[-1]
        first_time = max(old_authority.not_valid_before_utc, datetime.now(UTC) - USER_LIFETIME)
        if datetime.fromisoformat(outdated.user_record_start) < first_time:
            outdated.user_record_start = None  # No earlier certificate is still valid.
    return outdated


def describe_outdated_certificates(outdated: OutdatedCertificates) -> list[str]:
    sites = [f"{count} at {site}" for site, count in outdated.box_counts.items()]
    serials, descriptions = outdated.other_profile_serials, []
    users = [
        f"{name} (another profile, serial {' and '.join(serials[name])})"
        if name in serials
        else name
        for name in outdated.users
    ]
    for kind, names in (
        ("boxes", sites),
        ("offline boxes", outdated.unseen_boxes),
        ("gateways", outdated.gateways),
        ("users", users),
    ):
        if names:
            others = ", ..." if len(names) > _MAX_LISTED_COUNT else ""
            descriptions.append(f"{kind} {', '.join(names[:_MAX_LISTED_COUNT])}{others}")
    if start := outdated.user_record_start:
        descriptions.append(f"any user certified before {start}, of whom there is no record")
    return descriptions


def _save_alternate_secret(directory: ClusterDirectory, secret: bytes) -> None:
    path = directory.authority_directory / ALTERNATE_SECRET_FILE_NAME
    write_file_atomically(path, secret, mode=0o600)


def _iterate_profiles(directory: ClusterDirectory) -> Iterator[Credentials]:
    for path in (directory.operator_directory, directory.fleet_directory):
        if (credentials := Credentials(path)).certificate_path.exists():
            yield credentials


def _distribute_trust(
    directory: ClusterDirectory, cluster: ClusterConfig, client_pem: bytes = b""
) -> None:
    """client_pem replaces the directory's own client CAs."""
    client_pem = client_pem or directory.client_authority_path.read_bytes()
    secret = (directory.authority_directory / ALTERNATE_SECRET_FILE_NAME).read_bytes()
    nodes = [Credentials(directory.get_node_directory(node.name)) for node in cluster.nodes]
    for credentials in (*nodes, *_iterate_profiles(directory)):
        write_file_atomically(
            credentials.authority_path, directory.node_authority_path.read_bytes()
        )
    for credentials in nodes:
        write_file_atomically(credentials.client_authority_path, client_pem)
        write_file_atomically(
            credentials.directory / ALTERNATE_SECRET_FILE_NAME, secret, mode=0o600
        )


def _create_probe_context(issuer: Authority, trusted_pem: str) -> ssl.SSLContext:
    key = create_private_key()
    certificate = issuer.issue_certificate(_PROBE_IDENTITY, key.public_key(), timedelta(hours=1))
    with tempfile.TemporaryDirectory() as path:
        credentials = Credentials(Path(path))
        credentials.save(trusted_pem, encode_certificate(certificate), key)
        return credentials.create_client_context()


def _check_nodes(cluster: ClusterConfig, context: ssl.SSLContext, problem: str) -> None:
    """Any answer over `context` shows that the node's running process has the credentials."""

    async def has_answered(session: aiohttp.ClientSession, node: NodeSpec) -> bool:
        if cluster.insecure and not node.is_coordinator:
            return True
        offset = COORDINATOR_PORT if node.is_coordinator else get_control_offset(0)
        url = f"https://{node.get_public_address(offset)}{READINESS_PATH}"
        try:
            async with session.get(url, ssl=context):
                return True
        except (OSError, aiohttp.ClientError):
            return False

    async def probe_nodes() -> list[bool]:
        timeout = aiohttp.ClientTimeout(_PROBE_TIMEOUT_SECONDS)
        async with aiohttp.ClientSession(timeout=timeout) as session:
            return await asyncio.gather(*(has_answered(session, node) for node in cluster.nodes))

    answers = zip(cluster.nodes, asyncio.run(probe_nodes()), strict=True)
    if names := [node.name for node, has_answer in answers if not has_answer]:
        raise LomaraError(
            "conflict", f"{', '.join(names)}: each {problem}. {_COPY_ADVICE}, or pass --force"
        )
