"""Changes of tasks and boxes in a Scenario."""

from msgspec.structs import replace

from lomara.core import commands
from lomara.leadership.formats import decode_snapshot, encode_snapshot


def change_task(scenario, task="task", from_version=None, **keys):
    scenario.apply(commands.UpdateTask(task, keys, from_version))
    assert decode_snapshot(encode_snapshot(scenario.state, b""))[0] == scenario.state


def get_terms(scenario, writer, lease_id):
    lease = scenario.state.boxes[lease_id.partition(":")[0]].leases[lease_id]
    ((_, order),) = writer.create_orders([lease])
    return order.terms


def set_capacity(scenario, box, **fields):
    box = scenario.state.boxes[box]
    box.capacity = replace(box.capacity, **fields)
