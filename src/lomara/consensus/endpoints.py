"""How a node reaches the etcd members."""

from lomara.config import ETCD_CLIENT_PORT, ETCD_PEER_PORT, NodeConfig, NodeSpec
from lomara.consensus.client import EtcdClient


def get_client_url(node_config: NodeConfig, node: NodeSpec) -> str:
    return f"https://{node_config.get_address(node, ETCD_CLIENT_PORT)}"


def get_advertised_client_url(node: NodeSpec) -> str:
    """Return the client URL for other machines."""
    return f"https://{node.get_peer_address(ETCD_CLIENT_PORT)}"


def get_peer_url(node: NodeSpec) -> str:
    return f"https://{node.get_peer_address(ETCD_PEER_PORT)}"


def create_etcd_client(node_config: NodeConfig) -> EtcdClient:
    """Return a client that prefers the node's own member and follows membership changes."""

    def get_endpoints() -> list[str]:
        nodes = sorted(node_config.cluster.coordinators, key=lambda n: n.name != node_config.name)
        return [get_client_url(node_config, node) for node in nodes]

    return EtcdClient(get_endpoints, node_config.credentials.create_client_context())
