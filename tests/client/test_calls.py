"""The SDK in a hyperparameter sweep: forked processes and NumPy arguments."""

import multiprocessing

import msgspec
import numpy as np
import pytest
from support.mock_coordinators import Handler, coordinators, create_reply

__all__ = ["coordinators"]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_child_opens_its_own_connection(coordinators, monkeypatch):
    monkeypatch.setattr(Handler, "protocol_version", "HTTP/1.1")
    client_ports = []

    def send_sites(handler):
        client_ports.append(handler.client_address[1])
        create_reply(200, b'{"sites": []}')(handler)

    with coordinators.start(send_sites) as client:
        client.list_sites()
        (child := multiprocessing.get_context("fork").Process(target=client.list_sites)).start()
        child.join()
        assert child.exitcode == 0
        assert client_ports[1] != client_ports[0]
        client.list_sites()

    assert client_ports[2] == client_ports[0]


def test_numpy_numbers_are_arguments(coordinators):
    reply = create_reply(200, b'{"task": "triage", "from_version": 4, "warnings": []}')

    coordinators.start(reply).update_task("triage", {"max_versions": 9}, np.int64(4))

    assert msgspec.json.decode(coordinators.requests[0][1])["from_version"] == 4
