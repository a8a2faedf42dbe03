"""A grant names the sources of its local tensors that have ended."""

from support.identified_scenario import IdentifiedScenario

from lomara.core.commands import ChangeTask
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.grants import GrantWriter
from lomara.protocol.box import Capacity, Hello
from lomara.protocol.link import BoxJoined


def test_cached_terms_follow_the_end_of_a_source():
    scenario, features = IdentifiedScenario(), ("local_tensors", "frozen_tensors")
    capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), features=features)
    scenario.report(BoxJoined(1, Hello(1, "d", scenario.site, capacity, [], [])))
    for name, source in (("first", None), ("second", "first"), ("third", "second")):
        scenario.submit(name, local_tensors=("head",), state_from=source)
    lease = find_lease(scenario.state, scenario.grant("d", "third"))
    writer = GrantWriter(scenario.state)

    def get_ended_ids():
        ((_, order),) = writer.create_orders([lease])
        return order.terms.local.ended_source_ids

    assert get_ended_ids() == ()
    scenario.apply(ChangeTask("first", "cancel"))
    assert get_ended_ids() == (scenario.state.tasks["first"].id,)
