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


@pytest.mark.parametrize("former_copy_count", [0, 2])
def test_drain_warns_about_a_former_disk(capsys, former_copy_count):
    with (
        mock.patch("lomara.client.Client"),
        mock.patch("lomara.deployment.membership.drain_node", return_value=former_copy_count),
    ):
        drain_node("node0")

    output = capsys.readouterr()
    assert output.out == "node0 is drained.\n"
    assert ("Keep any earlier or unmounted disk" in output.err) == bool(former_copy_count)
