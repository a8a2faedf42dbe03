"""The list of datasets describes each box by its own policy."""

import msgspec
from support.api_calls import create_call
from support.scenario import Scenario

from lomara.coordinator.api.operations.statistics import list_datasets
from lomara.protocol import link


def test_only_a_box_that_allows_bundles_is_listed_as_running_them():
    scenario = Scenario()
    capacity = msgspec.structs.replace(scenario.state.boxes["b"].capacity, bundles=None)
    scenario.report(link.BoxJoined(2, link.Hello(1, "b", scenario.site, capacity, [], [])))

    offers = list_datasets(create_call(scenario, "", {})).offers

    assert {offer.runs_bundles: offer.box_count for offer in offers} == {False: 2, True: 1}
