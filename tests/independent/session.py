"""The clients of one run, and the conditions that a scenario waits for."""

import asyncio
import copy
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Sequence

import aiohttp

from independent.api_client import ApiClient
from independent.box_client import Box
from independent.record import Lease, Record, Version
from lomara.deployment.membership import connect_operator
from lomara.simulation.faults.injector import FaultInjector

RECOVERY_TIMEOUT_SECONDS = 120.0


def list_coordinators(injector: FaultInjector) -> list[str]:
    return [node.name for node in injector.cluster.config.coordinators]


async def wait_until(description: str, is_done: Callable[[], Awaitable[bool]]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not await is_done():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        await asyncio.sleep(0.2)


class Session:
    def __init__(
        self,
        injector: FaultInjector,
        http: aiohttp.ClientSession,
        group: asyncio.TaskGroup,
        record: Record,
        behaviour_weights: dict[str, int],
        seed: int,
    ) -> None:
        directory = injector.cluster.directory.path
        self.injector = injector
        self.record = record
        self.api = ApiClient(http, directory / "operator")
        self.task_names = list(record.specs)
        self._fleet_api = ApiClient(http, directory / "fleet")
        self._group = group
        self._behaviour_weights = behaviour_weights
        self._seed = seed
        self._boxes: dict[str, Box] = {}
        self._bulk_addresses: defaultdict[str, set[str]] = defaultdict(set)  # By site.
        self._tasks: list[asyncio.Task[None]] = []

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.append(self._group.create_task(coroutine))

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    def start_boxes(self, count: int, site: str = "north") -> None:
        record, addresses = self.record, self._bulk_addresses[site]
        for index in range(record.box_count, record.box_count + count):
            name, weights = f"sim-{index}", self._behaviour_weights
            box = Box(name, site, self._fleet_api, record, addresses, weights, self._seed)
            self._boxes[name] = box
            self.start_task(box.run())
        record.box_count += count

    async def get_version_numbers(self, api: ApiClient | None = None) -> dict[str, int]:
        versions = (await (api or self.api).get_json("/v1/versions"))["versions"]
        return {item["task"]: item["number"] for item in versions}

    async def wait_for_progress(self, excluded_nodes: Sequence[str] = ()) -> None:
        """Wait until every task that can publish has done so."""
        api = copy.copy(self.api)
        coordinators = zip(list_coordinators(self.injector), api.addresses, strict=True)
        api.addresses = [address for name, address in coordinators if name not in excluded_nodes]

        async def has_published() -> bool:
            for task, number in (await self.get_version_numbers(api)).items():
                if number > initial_numbers[task] or await self._has_spent_budget(api, task):
                    continue
                if self.record.specs[task]["min_updates"] <= self.record.box_count:
                    return False
            return True

        initial_numbers = await self.get_version_numbers(api)
        await wait_until(f"every task publishes after {initial_numbers}", has_published)

    async def _has_spent_budget(self, api: ApiClient, task: str) -> bool:
        if "privacy" not in self.record.specs[task]:
            return False
        return (await api.get_json(f"/v1/tasks/{task}"))["status"] == "finished"

    async def find_cell_leader(self, cell: int) -> str:
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            while not (leader := (await self.api.get_json("/v1/status"))["cells"][cell]["leader"]):
                await asyncio.sleep(0.1)
        return leader

    async def wait_for_repair(self) -> None:
        async def is_repaired() -> bool:
            # As `lomara cluster members`: /v1/status does not tell whether an etcd member votes.
            async with connect_operator(self.injector.cluster.directory) as operator:
                members = (await operator.get_member_statuses()).values()
            status = await self.api.get_json("/v1/status")
            gateways = (await self.api.get_json("/v1/gateways"))["gateways"] if expected else []
            return (
                status["leader"] is not None
                and all(cell["is_linked"] for cell in status["cells"])
                and all(member and member.state == "voter" for member in members)
                and status["under_replicated_blob_count"] == 0
                and not status.get("unspread_blob_count")
                and status["online_box_count"] == self.record.box_count
                and all(
                    node["role"] in ("leader", "follower", "aggregator")
                    and (node["worker_count"] or node["name"] not in aggregators)
                    for node in status["nodes"]
                )
                and sum(gateway["worker_count"] for gateway in gateways) == expected
            )

        aggregators = {node.name for node in self.injector.cluster.config.aggregators}
        expected = len(self.injector.gateways.node_names)
        await wait_until("every node and box is back and every blob has its copies", is_repaired)

    async def end_tasks(self, names: Sequence[str]) -> None:
        """A cancelled task publishes its waiting updates if they meet its minimum."""
        api, record = self.api, self.record
        active_names = [name for name in names if not await self._has_spent_budget(api, name)]

        async def is_drained() -> bool:
            numbers = await self.get_version_numbers()
            for name in active_names:
                leases = (await api.get_json(f"/v1/tasks/{name}/pending"))["leases"]
                minimum = record.get_spec(name, numbers[name] + 1)["min_updates"]
                if len({lease.rpartition(":")[0] for lease in leases}) >= minimum:
                    return False
            return True

        async def has_no_lease() -> bool:
            if set(names) == set(self.task_names):
                return (await api.get_json("/v1/status"))["lease_count"] == 0
            return all(lease.outcome for lease in list_leases())

        def list_leases() -> list[Lease]:
            tasks = set(record.specs if set(names) == set(self.task_names) else names)
            return [lease for lease in record.leases.values() if tasks.intersection(lease.tasks)]

        for name in active_names:
            await api.request("POST", f"/v1/tasks/{name}/cancel")
        await wait_until("every lease has ended", has_no_lease)
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            leases = list_leases()
            await asyncio.gather(*(self._boxes[lease.box].resolve_lease(lease) for lease in leases))
        await wait_until("every cancelled task has published", is_drained)

    async def collect_results(self, task: str) -> None:
        api, record = self.api, self.record
        pending = await api.get_json(f"/v1/tasks/{task}/pending")
        record.pending[task], record.versions[task] = pending["leases"], []
        for info in (await api.get_json(f"/v1/tasks/{task}/versions?limit=1000"))["versions"]:
            path = f"/v1/tasks/{task}/versions/{info['number']}"
            manifest = await api.get_json(f"{path}/manifest") if info["number"] else {}
            model = await api.request("GET", f"{path}/model")
            record.versions[task].append(Version(info, manifest, model))
