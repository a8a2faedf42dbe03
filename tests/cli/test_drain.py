from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.cli.cluster import drain_node
from lomara.protocol.errors import LomaraError


def test_undo_refuses_an_unknown_node():
    with mock.patch("lomara.client.Client") as client_type:
        client = client_type.return_value.__enter__.return_value
        client.get_status.return_value.nodes = [SimpleNamespace(name="node0")]
        drain_node("node0", undo=True)
        with pytest.raises(LomaraError, match="no node named 'nodeO'"):
            drain_node("nodeO", undo=True)

    client.admin.drain_node.assert_called_once_with("node0", draining=False)
