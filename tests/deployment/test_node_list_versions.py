"""Changes of a node list without serials, which the first release can read and cannot order."""

from pathlib import Path
from unittest import mock

import msgspec
import pytest

from lomara.config import NodeSpec
from lomara.consensus.peers import SupervisorStatus
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.membership import ClusterOperator
from lomara.protocol.errors import LomaraError

# The statuses of d384105 and of 92ef98a.
FIRST_STATUS = b'{"state":"voter","is_prepared":false,"advice":""}'
LATER_STATUS = FIRST_STATUS[:-1] + b',"failure":"","has_log":true,"may_bootstrap":false}'
ADDED_NODE = NodeSpec(name="added", roles=("aggregator",), base_port=1)


class SimulatedOperator(ClusterOperator):
    """node1's supervisor answers with `status`, and etcd is a mock."""

    def __init__(self, path: Path, status: bytes) -> None:
        self.directory = create_cluster(path, plan_nodes(3, 4))
        self.membership = mock.AsyncMock(cluster=self.directory.load_config())
        statuses = {"node0": LATER_STATUS, "node1": status}
        supervisors = mock.AsyncMock()
        supervisors.get_statuses.return_value = {
            name: msgspec.json.decode(x, type=SupervisorStatus) for name, x in statuses.items()
        }
        super().__init__(self.directory, mock.AsyncMock(), supervisors)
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


@pytest.mark.parametrize("change", ["workers", "host", "remove"])
async def test_change_is_refused_while_the_first_release_runs(tmp_path, change):
    operator = SimulatedOperator(tmp_path, FIRST_STATUS)

    with pytest.raises(LomaraError, match="the release on node1 cannot read"):
        await operator.change_nodes(change)

    operator.membership.commit.assert_not_called()
    operator._open_client.assert_not_called()


async def test_addition_stays_readable_for_the_first_release(tmp_path):
    operator = SimulatedOperator(tmp_path, FIRST_STATUS)

    await operator.change_nodes("add")

    cluster = operator.directory.load_config()
    assert ADDED_NODE in cluster.nodes
    assert cluster.revoked_node_serials is msgspec.UNSET


@pytest.mark.parametrize("change", ["workers", "host", "remove", "add"])
async def test_change_of_a_stored_list_revokes_a_serial(tmp_path, change):
    operator = SimulatedOperator(tmp_path, LATER_STATUS)

    await operator.change_nodes(change)

    assert operator.directory.load_config().revoked_node_serials


async def test_node_is_not_added_until_its_name_has_stopped_draining(tmp_path):
    """An addition cannot be repeated once it is committed, and `replace` ends no drain."""
    operator = SimulatedOperator(tmp_path, LATER_STATUS)
    client = operator._open_client.return_value.__enter__.return_value
    client.admin.drain_node.side_effect = [LomaraError("no_quorum", "no leader"), None]

    with pytest.raises(LomaraError, match="no leader"):
        await operator.change_nodes("add")
    operator.membership.commit.assert_not_called()
    await operator.change_nodes("add")

    client.admin.drain_node.assert_called_with(ADDED_NODE.name, draining=False)
    assert ADDED_NODE in operator.directory.load_config().nodes
