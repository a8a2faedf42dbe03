"""Whether a node does all of its work now."""

import ssl

from lomara.config import (
    COORDINATOR_PORT,
    SUPERVISOR_PORT,
    NodeConfig,
    get_control_offset,
    get_process_name,
)
from lomara.consensus.peers import SupervisorClient
from lomara.runtime.probes import describe_unready_servers


async def find_node_problem(config: NodeConfig, context: ssl.SSLContext) -> str:
    """A coordinator must also vote, or a rolling restart would stop the next one too early."""
    origins, scheme = {}, "http" if config.cluster.insecure else "https"
    if config.spec.is_coordinator:
        origins["coordinator"] = f"https://{config.get_local_address(COORDINATOR_PORT)}"
    for cell in range(config.cluster.cell_count):
        for index in config.spec.worker_indexes:
            address = config.select_cell(cell).get_local_address(get_control_offset(index))
            origins[get_process_name(f"worker {index}", cell)] = f"{scheme}://{address}"
    problem = await describe_unready_servers(origins, context)
    if problem or not config.spec.is_coordinator:
        return problem
    supervisors = SupervisorClient(lambda node: config.get_address(node, SUPERVISOR_PORT), context)
    try:
        statuses = await supervisors.get_statuses([config.spec])
    finally:
        await supervisors.close()
    is_voter = any(status.state == "voter" for status in statuses.values())
    return "" if is_voter else "its etcd member does not vote yet"
