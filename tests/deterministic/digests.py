"""The digest of each kind of cluster's logs: `python -m deterministic.digests SEED...`."""

import hashlib
import logging
import sys

from deterministic.cell_cluster import CellCluster
from deterministic.cluster import Cluster, run_seed
from deterministic.gateway_cluster import GatewayCluster
from deterministic.queuing import QueuingCluster
from deterministic.synchronous import SynchronousCluster

CLUSTER_CLASSES = (Cluster, GatewayCluster, QueuingCluster, SynchronousCluster, CellCluster)


def compute_log_digest(cluster_class: type, seed: int) -> str:
    cluster = run_seed(seed, seed % 2 == 1, cluster_class)
    logs = getattr(cluster, "logs", [cluster])
    return hashlib.sha256(b"".join(x for log in logs for x in log.store.batches)).hexdigest()


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    for seed in map(int, sys.argv[1:]):
        for cluster_class in CLUSTER_CLASSES:
            print(cluster_class.__name__, seed, compute_log_digest(cluster_class, seed))
