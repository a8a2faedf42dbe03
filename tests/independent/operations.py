"""What researchers and operators do to a cluster under load. Each takes one argument."""

import asyncio
import copy
import json
import random
import subprocess
import sys
import time

import psutil
from safetensors.numpy import load, save
from support.cell_clusters import find_coordinator

from independent.faults import SHORT_PAUSE_SECONDS, inject_fault, start_rejoin
from independent.record import Restore
from independent.session import Session, list_coordinators, wait_until
from lomara.deployment.membership import connect_operator
from lomara.simulation.faults.disks import wipe_disk

NEW_BOX_COUNT = 4
LEADER_KILL_COUNT = 3
MAX_MOVE_SECONDS = 2.0  # About the longest lease.
CHANGE_LEAD_VERSION_COUNT = 4
OPTIMIZERS = (
    {"name": "fedavgm", "learning_rate": 0.5, "momentum": 0.8},
    {"name": "fedavgm", "learning_rate": 0.25, "momentum": 0.6},
    {"name": "fedadam", "learning_rate": 0.02, "momentum": 0.9},
)


async def _run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "lomara", *map(str, arguments)]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


async def restore_backup(session: Session, _: str) -> None:
    """Back up, start boxes that the backup lacks, and restore while all of them train."""
    injector, record = session.injector, session.record
    directory, nodes = injector.cluster.directory.path, injector.cluster.node_names
    backup_directory, start_time = directory / f"backup-{len(record.restores)}", time.monotonic()
    await _run_command("backup", backup_directory, "--profile", directory / "operator")
    end_time, numbers = time.monotonic(), await session.get_version_numbers()
    session.start_boxes(NEW_BOX_COUNT)
    for _ in range(2):
        await session.wait_for_progress()
    async with inject_fault(injector, "kill", nodes):
        for name in nodes:
            await asyncio.to_thread(wipe_disk, injector.cluster.get_node_directory(name))
        await _run_command("restore", backup_directory, "--directory", directory)
        restore = Restore(
            start_time, end_time, numbers, time.monotonic(), frozenset(record.min_sum_sizes)
        )
        record.restores.append(restore)
        record.reads[:] = [read for read in record.reads if not restore.may_lose(read.end_time)]
        for lease in record.leases.values():
            lease.restore = lease.restore or restore


async def resubmit_task(session: Session, task: str) -> None:
    """Delete a task, and submit its name again with other weights. Late uploads meet that one."""
    api, record = session.api, session.record
    task_id = (await api.get_json(f"/v1/tasks/{task}"))["id"]
    await session.end_tasks([task])
    await session.collect_results(task)
    await api.request("DELETE", f"/v1/tasks/{task}")
    deletion_time = time.monotonic()
    spec, key = record.specs[task], f"{task} ({task_id})"
    record.deleted_tasks[task_id] = key
    for table in (record.initial_models, record.versions, record.pending, record.changes):
        if task in table:
            table[key] = table.pop(task)
    record.specs[key] = spec
    tensors = load(record.initial_models[key])
    record.initial_models[task] = save(tensors | {"weight": tensors["weight"] + 1})

    async def has_no_earlier_read() -> bool:
        nodes = {read.node for read in record.reads if read.start_time > deletion_time}
        return nodes == set(list_coordinators(session.injector))

    await wait_until("every reader has seen the deletion", has_no_earlier_read)
    for read in record.reads:
        if task in read.versions and read.start_time < deletion_time:
            read.versions[key] = read.versions.pop(task)
    await api.submit_task(spec, record.initial_models[task])
    if (await api.get_json(f"/v1/tasks/{task}"))["id"] == task_id:
        record.protocol_errors.append(f"the task ID {task_id} was reused")


async def change_task(session: Session, task: str) -> None:
    """Change the optimizer, the minimum and the config from a version that the next fault meets."""
    changes = session.record.changes.setdefault(task, [])
    patch = {
        "optimizer": OPTIMIZERS[len(changes) % len(OPTIMIZERS)],
        "min_updates": 4 - len(changes) % 2,
        "config": {"change_index": len(changes)},
    }
    number = (await session.get_version_numbers())[task]
    number = max([number, *(item[0] for item in changes)]) + CHANGE_LEAD_VERSION_COUNT
    body = json.dumps({"changes": patch, "from_version": number}).encode()
    reply = json.loads(await session.api.request("POST", f"/v1/tasks/{task}/changes", body))
    changes.append((reply["from_version"], patch))


async def interrupt_rejoin(session: Session, action: str) -> None:
    """On five coordinators: stop a learner, restart a second node, and then lose the leader."""
    injector = session.injector
    learner = await start_rejoin(injector)
    async with inject_fault(injector, action, [learner]):
        (second,) = await injector.select_nodes("follower")
        await injector.start_fault("kill", [second])
        injector.end_fault("kill", [second])

        async def have_others_rejoined() -> bool:
            async with connect_operator(injector.cluster.directory) as operator:
                members = await operator.get_member_statuses()
            others = set(list_coordinators(injector)) - {learner}
            return all(members[name] and members[name].state == "voter" for name in others)

        await wait_until(f"{second} votes without {learner}", have_others_rejoined)
        leader = await injector.select_nodes("leader")
        async with inject_fault(injector, "kill", leader):
            await session.wait_for_progress(excluded_nodes=[learner, *leader])


async def restart_during_repair(session: Session, actions: str) -> None:
    """Apply the first action to the leader until it is demoted, and the second to each other node.

    The disk of the second action "old_rollback" dates from before the demotion.
    """
    injector = session.injector
    absence_action, action = actions.split()
    absent = await injector.select_nodes("leader")
    survivors = [name for name in list_coordinators(injector) if name not in absent]
    api = copy.copy(session.api)
    addresses = dict(zip(list_coordinators(injector), api.addresses, strict=True))
    api.addresses = [addresses[name] for name in survivors]

    async def is_repaired() -> bool:
        status = await api.get_json("/v1/status")
        nodes = {node["name"]: node for node in status["nodes"]}
        return (
            nodes[absent[0]]["is_demoted"]
            and status["leader"] is not None
            and status["under_replicated_blob_count"] == 0
            and all(nodes[name]["worker_count"] for name in survivors)
        )

    async with (
        injector.copy_disks(survivors) as images,
        inject_fault(injector, absence_action, absent),
    ):
        await wait_until(f"{absent} is demoted and its blobs are copied", is_repaired)
        for name in survivors[:2]:
            if action == "old_rollback":
                await injector.start_fault("rollback", [name], images=images)
                injector.end_fault("rollback", [name])
            else:
                async with inject_fault(injector, action, [name]):
                    pass
            await session.wait_for_progress(excluded_nodes=absent)
            await wait_until(f"{name} has its copies again", is_repaired)


async def relabel_nodes(session: Session, assignments: str) -> None:
    directory = session.injector.cluster.directory.path
    await _run_command("cluster", "relabel", *assignments.split(), "--directory", directory)

    async def has_new_zones() -> bool:
        nodes = (await session.api.get_json("/v1/status"))["nodes"]
        return {f"{node['name']}={node['zone']}" for node in nodes} >= set(assignments.split())

    await wait_until(f"the status shows {assignments}", has_new_zones)


async def _find_leader_process(session: Session, cell: str) -> psutil.Process:
    return find_coordinator(
        session.injector.cluster, await session.find_cell_leader(int(cell)), int(cell)
    )


async def kill_cell_leader(session: Session, cell: str) -> None:
    """Kill only that process, repeatedly, so that the kills meet different steps of the seals."""
    for _ in range(LEADER_KILL_COUNT):
        await asyncio.sleep(random.uniform(0, 1))
        (await _find_leader_process(session, cell)).kill()
        await session.wait_for_progress()
        await session.wait_for_repair()


async def pause_cell_leader(session: Session, cell: str) -> None:
    """It resumes with frames and requests of its lost term."""
    process = await _find_leader_process(session, cell)
    process.suspend()
    try:
        await asyncio.sleep(random.uniform(*SHORT_PAUSE_SECONDS))
    finally:
        process.resume()


async def cut_cell_from_root(session: Session, cell: str) -> None:
    """Both leaders keep the quorum through the third node, and versions must continue."""
    node, root_node = [await session.find_cell_leader(number) for number in (int(cell), 0)]
    if node != root_node:
        await session.injector.start_fault("partition", [node], peers=[root_node])
        for _ in range(2):
            await session.wait_for_progress()
        session.injector.end_fault("partition", [node])


async def move_site(session: Session, site: str) -> None:
    """Move it to the next cell, and kill a leader that takes part while the move is under way."""
    api, path = session.api, f"/v1/sites/{site}/cell"
    source = (await api.get_json(path))["cell"]
    target = (source + 1) % session.injector.cluster.config.cell_count
    process = await _find_leader_process(session, str(random.choice((0, source, target))))
    await api.request("PUT", path, json.dumps({"cell": target}).encode())
    await asyncio.sleep(random.uniform(0, MAX_MOVE_SECONDS))
    process.kill()

    async def has_arrived() -> bool:
        return await api.get_json(path) == {"site": site, "cell": target, "target_cell": None}

    await wait_until(f"{site} is in cell {target}", has_arrived)
    await session.wait_for_progress()


async def restart_nodes(session: Session, _: str) -> None:
    """The rolling restart of docs/deployment.md."""
    cluster = session.injector.cluster
    for name in cluster.node_names:
        await asyncio.to_thread(cluster.stop_nodes, [name])
        cluster.start_node(name)
        await _run_command("cluster", "wait", "--profile", cluster.directory.operator_directory)


OPERATIONS = {
    "rolling_restart": restart_nodes,
    "move": move_site,
    "kill_leader": kill_cell_leader,
    "pause_leader": pause_cell_leader,
    "cut_from_root": cut_cell_from_root,
    "relabel": relabel_nodes,
    "restore": restore_backup,
    "resubmit": resubmit_task,
    "change": change_task,
    "interrupt_rejoin": interrupt_rejoin,
    "repair": restart_during_repair,
}
