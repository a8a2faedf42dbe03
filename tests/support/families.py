"""A merged job in a Scenario, and its updates."""

from support.scenario import FAMILY, Scenario

from lomara.core.leases.lifecycle import find_lease, get_answer
from lomara.protocol import link
from lomara.protocol.box import Receipt, Release


def create_family(names="xy", **keys_by_task):
    scenario = Scenario()
    for name in names:
        scenario.submit(name, **FAMILY, **keys_by_task.get(name, {}))
    scenario.compose(names[0])
    return scenario


def upload_update(scenario, lease, sample_count=10, scalars=None, **member_counts):
    update = link.Update(lease, sample_count, sample_count, 1.0, scalars or {})
    if member_counts:
        update.members = {task: link.MemberWeight(x, x) for task, x in member_counts.items()}
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    origin = link.SumOrigin(find_lease(scenario.state, lease).model_id, ())
    scenario.report(link.SumStored(scenario.create_blob(), [update], origin))
    return get_answer(scenario.state, lease) == Receipt(lease)


def publish_first_version(scenario):
    """The job then knows that every box has samples of every member."""
    for box in "abc":
        upload_update(scenario, scenario.grant(box, "x"))
    scenario.publish("x")
