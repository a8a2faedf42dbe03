"""New certificates for existing users and nodes, from the cluster directory alone."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric import ec

from lomara.config import NODE_FILE_NAME, ClusterConfig, NodeSettings
from lomara.deployment.initialize import ClusterDirectory
from lomara.deployment.membership import connect_operator
from lomara.protocol.errors import LomaraError
from lomara.protocol.validation import convert_table
from lomara.runtime.files import write_file_atomically
from lomara.runtime.toml import load_toml, save_toml
from lomara.security.certificates import (
    BOX_LIFETIME,
    NODE_LIFETIME,
    USER_LIFETIME,
    get_certificate_identity,
    is_issued_by,
    list_certificate_hosts,
    load_certificate,
    load_certificates,
)
from lomara.security.credentials import Credentials
from lomara.security.identity import OPERATOR

_LIFETIME_BY_ROLE = {"node": NODE_LIFETIME, "box": BOX_LIFETIME, "gateway": BOX_LIFETIME}


def list_certificate_paths(directory: ClusterDirectory) -> list[Path]:
    """Return the certificates of the cluster directory's own profiles and current nodes."""
    nodes = [directory.get_node_directory(node.name) for node in directory.load_config().nodes]
    owners = [directory.operator_directory, directory.fleet_directory, *nodes]
    return [path for owner in owners if (path := Credentials(owner).certificate_path).exists()]


async def find_latest_cluster(directory: ClusterDirectory) -> ClusterConfig:
    async with connect_operator(directory) as operator:
        return await operator.find_latest_cluster()


def list_revoked_paths(directory: ClusterDirectory, cluster: ClusterConfig) -> list[Path]:
    """Return the outdated certificates of nodes that another copy of the directory has replaced."""
    serials = cluster.revoked_node_serials or ()
    return [
        path
        for path in list_certificate_paths(directory)
        if get_certificate_identity(load_certificate(path)).serial in serials
    ]


def reissue_certificates(
    directory: ClusterDirectory, paths: list[Path], cluster: ClusterConfig | None = None
) -> list[Path]:
    """Replace each certificate, or none if one is refused, and return their paths.

    A path names a certificate file or its directory. Without paths, those of the cluster directory
    are replaced, except for revoked ones, and a lost operator profile is created. `cluster` is the
    latest node list, by default the directory's.
    """
    cluster = cluster or directory.load_config()
    if not paths:
        if not Credentials(directory.operator_directory).key_path.exists():
            directory.create_profile(directory.operator_directory, OPERATOR)
        revoked_paths = list_revoked_paths(directory, cluster)
        paths = [path for path in list_certificate_paths(directory) if path not in revoked_paths]
    paths = [Credentials(path).certificate_path if path.is_dir() else path for path in paths]
    chains = [_sign_again(directory, cluster, path) for path in paths]
    for path, chain_pem in zip(paths, chains, strict=True):
        write_file_atomically(path, chain_pem.encode())
    return paths


def add_certificate_names(directory: ClusterDirectory, names: Sequence[str]) -> None:
    """Record them in the directory's copy of each node.toml, for every later certificate."""
    for node in directory.load_config().nodes:
        path = directory.get_node_directory(node.name) / NODE_FILE_NAME
        if path.exists():
            settings = load_toml(path, NodeSettings)
            all_names = dict.fromkeys([*(settings.certificate_names or ()), *names])
            table = msgspec.to_builtins(settings) | {"certificate_names": list(all_names)}
            save_toml(path, convert_table(table, NodeSettings, "--certificate-name"))


async def report_node_serials(directory: ClusterDirectory, paths: list[Path]) -> None:
    """Store the serials of the node certificates among `paths`, if the cluster has a quorum."""
    identities = [get_certificate_identity(load_certificate(path)) for path in paths]
    if identities := [identity for identity in identities if identity.role == "node"]:
        async with connect_operator(directory) as operator:
            await operator.store_serials(identities)


def _sign_again(directory: ClusterDirectory, cluster: ClusterConfig, path: Path) -> str:
    """Keep the key, the identity and the hosts, so no private key has to travel."""
    certificate = load_certificate(path)
    identity, public_key = get_certificate_identity(certificate), certificate.public_key()
    issuers = [directory.load_authority(identity).certificate]
    if identity.role != "node":  # A rotation must not keep a node's old key.
        issuers = load_certificates(directory.client_authority_path)
    # Otherwise a user could send a self-made certificate that names any role.
    if not any(is_issued_by(certificate, issuer) for issuer in issuers):
        raise LomaraError(
            "forbidden",
            f"{path} was not issued by the cluster of {directory.path}, or its authority has "
            "been replaced",
        )
    if not identity.role or not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise LomaraError("invalid", f"{path}: expected the identity.crt of a user or a node")
    hosts = []
    if identity.role == "node":
        cluster.get_node(identity.name)  # A removed node gets no certificate.
        cluster.check_certificate(identity)  # Neither does the key of a replaced machine.
        hosts = list_certificate_hosts(certificate)
        if (settings_path := directory.get_node_directory(identity.name) / NODE_FILE_NAME).exists():
            hosts += load_toml(settings_path, NodeSettings).certificate_names or ()
    lifetime = _LIFETIME_BY_ROLE.get(identity.role, USER_LIFETIME)
    return directory.sign_public_key(identity, public_key, lifetime, hosts)
