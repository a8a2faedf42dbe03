"""Changes of a node list without serials; a recovery must be able to order them."""

from pathlib import Path
from unittest import mock

import pytest

from lomara.config import NodeSpec
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.membership import ClusterOperator
from lomara.protocol.errors import LomaraError

ADDED_NODE = NodeSpec(name="added", roles=("aggregator",), base_port=1)


class SimulatedOperator(ClusterOperator):
    """The supervisors and etcd are mocks."""

    def __init__(self, path: Path) -> None:
        self.directory = create_cluster(path, plan_nodes(3, 4))
        self.membership = mock.AsyncMock(cluster=self.directory.load_config())
        self.membership.list_joining_coordinators = self.membership.put_value = mock.Mock()
        super().__init__(self.directory, mock.AsyncMock(), mock.AsyncMock())
        self._read_membership = mock.AsyncMock(return_value=self.membership)
        self._wait_for_audit = mock.AsyncMock()
        self._open_client = mock.MagicMock()

    async def change_nodes(self, change: str) -> None:
        if change == "remove":
            await self.remove_node("node3", drain_timeout=60)
        elif change == "add":
            await self.add_node(ADDED_NODE, base_port=1)
        else:
            options = {"worker_count": 2} if change == "workers" else {"host": "127.0.0.2"}
            await self.replace_node("node3", **options)


@pytest.fixture(autouse=True)
def omit_stored_serials(monkeypatch: pytest.MonkeyPatch) -> None:
    read_serials = mock.AsyncMock(return_value=[])
    monkeypatch.setattr("lomara.deployment.membership.read_node_serials", read_serials)


@pytest.mark.parametrize("change", ["workers", "host", "remove", "add"])
async def test_change_of_a_stored_list_revokes_a_serial(tmp_path, change):
    operator = SimulatedOperator(tmp_path)

    await operator.change_nodes(change)

    assert operator.directory.load_config().revoked_node_serials


async def test_node_is_not_added_until_its_name_has_stopped_draining(tmp_path):
    """An addition cannot be repeated once it is committed, and `replace` ends no drain."""
    operator = SimulatedOperator(tmp_path)
    client = operator._open_client.return_value.__enter__.return_value
    client.admin.drain_node.side_effect = [LomaraError("no_quorum", "no leader"), None]

    with pytest.raises(LomaraError, match="no leader"):
        await operator.change_nodes("add")
    operator.membership.commit.assert_not_called()
    await operator.change_nodes("add")

    client.admin.drain_node.assert_called_with(ADDED_NODE.name, draining=False)
    assert ADDED_NODE in operator.directory.load_config().nodes
