"""The rate at which a node's worker admits the boxes of sites that have a gateway."""

from unittest import mock

import pytest

from lomara.aggregator.control import FALLBACK_BURST_COUNT, FALLBACKS_PER_SECOND, ControlService
from lomara.protocol.box import PROTOCOL_VERSION
from lomara.protocol.clock import ClusterClock
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Directory
from lomara.protocol.reconnection import FALLBACK_LIMIT_MESSAGE

BOX_COUNT = 2 * FALLBACK_BURST_COUNT


def create_service(bulk_address):
    context = mock.Mock(cluster_clock=ClusterClock(1.0))
    service = ControlService(context, bulk_address, 10**6, mock.Mock(), mock.Mock())
    service.update_addresses(Directory([], [], 2, [], [], [], gateway_sites={"north": 1}))
    return service, context.clock


def count_admitted_boxes(service, site):
    hello = mock.Mock(protocol_version=PROTOCOL_VERSION, site=site)
    hello.capacity.features = ()
    for index in range(BOX_COUNT):
        try:
            service._join(mock.Mock(), hello)
        except LomaraError as error:
            assert (error.code, error.message) == ("overloaded", FALLBACK_LIMIT_MESSAGE)
            return index
    return BOX_COUNT


def test_node_admits_a_burst_and_then_a_rate():
    service, clock = create_service("worker0.example:7411")
    clock.get_time.return_value = 0.0
    assert count_admitted_boxes(service, "north") == pytest.approx(FALLBACK_BURST_COUNT, abs=1)
    assert count_admitted_boxes(service, "south") == BOX_COUNT

    clock.get_time.return_value = 3.0
    assert count_admitted_boxes(service, "north") == pytest.approx(3 * FALLBACKS_PER_SECOND, abs=1)


def test_gateway_admits_its_boxes_without_that_limit():
    service, clock = create_service("north@gateway:7501")
    clock.get_time.return_value = 0.0

    assert count_admitted_boxes(service, "north") == BOX_COUNT
