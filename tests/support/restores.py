"""An operator's directory and one for each machine, with real access records and restores.

One state stands for the committed log, and no process runs.
"""

import asyncio
import itertools
import shutil
import time
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
from msgspec.structs import replace

from lomara.config import CLUSTER_FILE_NAME, NodeSpec, load_node_config
from lomara.consensus.log import SEED_FILE_NAME
from lomara.consensus.snapshots import Seed
from lomara.coordinator.access_recorder import AccessRecorder, AccessUpdate
from lomara.coordinator.api.operations.blobs import create_snapshot
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME
from lomara.core.commands import RecordAudit, SetSiteRules, SetWallTime
from lomara.core.state import AuditEntry, ClusterState
from lomara.deployment.backup import restore_backup
from lomara.deployment.backup_snapshots import write_snapshots
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.staged_data import install_staged_data
from lomara.leadership.controller import Controller
from lomara.runtime.toml import save_toml


class Deployment:
    is_leader = is_serving = True  # The recorders use this object as their Driver and its Term.

    def __init__(self, root: Path) -> None:
        self.root = root
        self.directory = create_cluster(root / "operator", plan_nodes())
        self.controller = Controller(ClusterState(copy_count=2, epoch=1))
        self.controller.apply(SetWallTime(time.time() + 60))
        self.stopped_name = None
        self._numbers = itertools.count(3)
        self._recorders = {}
        for name in self.names:
            self._create_machine(name)

    @property
    def state(self):
        return self.controller.state

    @property
    def names(self):
        return [node.name for node in self.directory.load_config().nodes]

    def get_machine(self, name):
        return self.root / "machines" / name

    def get_term(self):
        return self

    async def wait_for_commit(self, is_urgent=True):
        self.state.time += 1

    def _create_machine(self, name):
        shutil.copytree(self.directory.get_node_directory(name), self.get_machine(name))
        self.restart_node(name)

    def restart_node(self, name):
        install_staged_data(load_node_config(self.get_machine(name)))
        config = load_node_config(self.get_machine(name))
        self._recorders[name] = AccessRecorder(self, config, self._post_update)

    async def _post_update(self, name, path, body, timeout):
        if name == self.stopped_name:
            await asyncio.Event().wait()
        await self._recorders[name].save_update(msgspec.msgpack.decode(body, type=AccessUpdate))

    async def synchronize_nodes(self):
        """Give each running node the node list and the state."""
        self.state.time += 1
        for name in self.names:
            if name != self.stopped_name:
                shutil.copy(self.directory.path / CLUSTER_FILE_NAME, self.get_machine(name))
                self.restart_node(name)
                await self._recorders[name].save_replica()

    async def execute(self, command):
        recorder = self._recorders[next(x for x in self.names if x != self.stopped_name)]
        self.state.time += 1
        recorder.mark_changed()
        self.controller.apply(command)
        # The recorders sync real files, which can be slow on a busy machine.
        with mock.patch("lomara.coordinator.access_recorder.REPLICATION_TIMEOUT_SECONDS", 30):
            await recorder.replicate_record()
        for other in self._recorders.values():
            async with other._lock:  # Waits for the minority's writes.
                pass
        await recorder.background_tasks.close()

    async def change_site(self, site, **fields):
        await self.execute(SetSiteRules(site, replace(get_site_rules(self.state, site), **fields)))

    async def exchange_node(self, name):
        """Add a coordinator, and then remove `name`."""
        await self.add_node()
        await self.remove_node(name)

    async def add_node(self):
        cluster, number = self.directory.load_config(), next(self._numbers)
        node = NodeSpec(name=f"node{number}", base_port=8000 + 20 * number)
        cluster = replace(cluster, nodes=(*cluster.nodes, node))
        save_toml(self.directory.path / CLUSTER_FILE_NAME, cluster)
        self.directory.create_node_directory(node.name)
        self._create_machine(node.name)
        await self.synchronize_nodes()

    async def remove_node(self, name):
        cluster = self.directory.load_config()
        serials = (*(cluster.revoked_node_serials or ()), *self.directory.list_node_serials(name))
        nodes = tuple(other for other in cluster.nodes if other.name != name)
        cluster = replace(cluster, nodes=nodes, revoked_node_serials=serials)
        save_toml(self.directory.path / CLUSTER_FILE_NAME, cluster)
        await self.synchronize_nodes()

    async def create_backup(self):
        node = SimpleNamespace(cluster=self.directory.load_config())
        call = SimpleNamespace(controller=self.controller, state=self.state, node=node)
        change = create_snapshot(call)
        wall_time = datetime.fromtimestamp(self.state.wall_time, UTC).isoformat()
        entry = AuditEntry(wall_time, "operator", "create_snapshot", change.target, change.detail)
        await self.execute(RecordAudit(entry))
        snapshot, path = self.controller.save(), self.root / f"backup{next(self._numbers)}"
        write_snapshots(path, [snapshot])
        return path

    def copy_records(self, names):
        for name in names:
            if (path := self.get_machine(name) / ACCESS_RECORD_FILE_NAME).exists():
                shutil.copy(path, self.directory.get_node_directory(name))

    def stage_backup(self, backup_directory, record_names=None, **options):
        """Follow docs/deployment.md up to the nodes' start, with the records of record_names."""
        for name in self.names:
            shutil.rmtree(self.directory.get_node_directory(name) / "data", ignore_errors=True)
        self.copy_records(self.names if record_names is None else record_names)
        restore_backup(backup_directory, self.directory, **options)
        for name in self.names:
            shutil.rmtree(target := self.get_machine(name) / "data", ignore_errors=True)
            shutil.copytree(self.directory.get_node_directory(name) / "data", target)

    async def restore_backup(self, backup_directory, record_names=None, **options):
        self.stage_backup(backup_directory, record_names, **options)
        for name in self.names:
            self.restart_node(name)
            config = load_node_config(self.get_machine(name))
            assert config.cluster == self.directory.load_config()
        content = (config.data_directory / SEED_FILE_NAME).read_bytes()
        seed, wall_time = msgspec.msgpack.decode(content, type=Seed), self.state.wall_time
        self.controller, self.stopped_name = Controller.load(seed.snapshot), None
        self.state.epoch = seed.epoch + 1
        self.controller.apply(SetWallTime(wall_time + 1))
        await self.synchronize_nodes()
