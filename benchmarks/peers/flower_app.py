"""Flower's `start_server` mode, its fastest. Arguments: server|client ADDRESS MB CLIENT_COUNT.

With PEER_TLS_DIRECTORY, the server authenticates itself with that directory's key and certificate.
"""

import os
import sys
from pathlib import Path

from flwr.client import NumPyClient, start_client
from flwr.common import bytes_to_ndarray, ndarrays_to_parameters
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg
from workload import create_model, record_version, train_model


class SyntheticClient(NumPyClient):
    def fit(self, parameters, config):
        return train_model(parameters), 1, {}


class RecordingFedAvg(FedAvg):
    def aggregate_fit(self, server_round, results, failures):
        model, metrics = super().aggregate_fit(server_round, results, failures)
        record_version(len(results), float(bytes_to_ndarray(model.tensors[-1])[-1]))
        return model, metrics


def main() -> None:
    role, address, size_mb, client_count = sys.argv[1:]
    certificates = None
    if directory := os.environ.get("PEER_TLS_DIRECTORY"):
        certificate, key = (Path(directory, name).read_bytes() for name in ("tls.crt", "tls.key"))
        certificates = (certificate, certificate, key)
    if role == "client":
        start_client(
            server_address=address,
            client=SyntheticClient().to_client(),
            root_certificates=certificates[0] if certificates else None,
            insecure=certificates is None,
        )
        return
    strategy = RecordingFedAvg(
        fraction_evaluate=0,
        min_fit_clients=int(client_count),
        min_available_clients=int(client_count),
        initial_parameters=ndarrays_to_parameters(create_model(int(size_mb))),
    )
    start_server(
        server_address=address,
        config=ServerConfig(num_rounds=10**6),
        strategy=strategy,
        certificates=certificates,
    )


if __name__ == "__main__":
    main()
