"""Records the members of every sum that reaches a node, whether the node accepts it or not."""

import json
from pathlib import Path

from lomara.aggregator.gateway_sums import GatewaySumReceiver


def record_sums(path: Path) -> None:
    handle_request = GatewaySumReceiver.handle_request

    def record_request(self, connection, peer, request):
        with path.open("a") as file:
            file.write(json.dumps([member.ticket for member in request.members]) + "\n")
        return handle_request(self, connection, peer, request)

    GatewaySumReceiver.handle_request = record_request
