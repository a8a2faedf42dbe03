"""Flower's `start_server` mode, its fastest, with FedAvg. Arguments: server|client ADDRESS."""

import contextlib
import os
import sys
import time

import grpc
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg
from learning import load_initial_arrays, save_peer_version, train_peer_arrays

NAMES = list(load_initial_arrays())
CLIENT_COUNT = int(os.environ["PEER_CLIENT_COUNT"])


class TrainingClient(NumPyClient):
    def fit(self, parameters, config):
        arrays = dict(zip(NAMES, parameters, strict=True))
        trained, sample_count = train_peer_arrays(arrays, config["base_version"])
        return [trained[name] for name in NAMES], sample_count, {}


class RecordingFedAvg(FedAvg):
    def configure_fit(self, server_round, parameters, client_manager):
        instructions = super().configure_fit(server_round, parameters, client_manager)
        # Only the first round waits for every client.
        self.min_fit_clients = self.min_available_clients = CLIENT_COUNT // 2
        arrays = dict(zip(NAMES, parameters_to_ndarrays(parameters), strict=True))
        save_peer_version(server_round - 1, arrays)
        return instructions


def main() -> None:
    role, address = sys.argv[1:]
    while role == "client":
        with contextlib.suppress(grpc.RpcError):  # An outage ends a client, so it starts again.
            start_client(server_address=address, client=TrainingClient().to_client(), insecure=True)
        time.sleep(1)
    strategy = RecordingFedAvg(
        fraction_evaluate=0,
        min_fit_clients=CLIENT_COUNT,
        min_available_clients=CLIENT_COUNT,
        initial_parameters=ndarrays_to_parameters(list(load_initial_arrays().values())),
        on_fit_config_fn=lambda server_round: {"base_version": server_round - 1},
    )
    start_server(server_address=address, config=ServerConfig(num_rounds=10**6), strategy=strategy)


if __name__ == "__main__":
    main()
