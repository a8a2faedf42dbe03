"""What becomes of an update that a gateway has reserved for a sum."""

import pytest
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.leases.lifecycle import get_answer
from lomara.core.updates.commit import GATEWAY_RESTART_SECONDS
from lomara.protocol import link
from lomara.protocol.box import Rejection, Release, Resolve

GATEWAY = "site/gateway/0"


def report_from_gateway(scenario, report):
    sequence = next(scenario.counter)
    scenario.apply(commands.ApplyReports(GATEWAY, "session", sequence, [report]))


@pytest.fixture
def reserved():
    """The lease was granted for another worker, so its box fell back on the gateway."""
    scenario = Scenario()
    info = link.WorkerInfo(GATEWAY, "site/gateway", "", "", "", 10**9, site="site")
    scenario.apply(commands.StartSession(info, "session"))
    scenario.submit()
    lease = scenario.grant("a")
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    report_from_gateway(scenario, link.ReserveMembers("0" * 32, [lease], is_exclusive=True))
    return scenario, lease


def test_update_is_abandoned_once_its_gateway_says_that_it_is_lost(reserved):
    scenario, lease = reserved

    scenario.report(link.BoxSent(Resolve(lease)))
    assert scenario.context.orders[GATEWAY] == [link.CheckHeldUpdate(lease)]
    assert get_answer(scenario.state, lease) is None
    report_from_gateway(scenario, link.BoxSent(Resolve(lease)))

    assert isinstance(get_answer(scenario.state, lease), Rejection)
    assert scenario.grant("a") != lease


def test_update_waits_a_limited_time_for_its_gateway_to_return(reserved):
    scenario, lease = reserved
    deadline = scenario.state.boxes["a"].leases[lease].deadline
    scenario.apply(commands.EndSession(GATEWAY))

    scenario.advance(deadline + GATEWAY_RESTART_SECONDS)
    assert scenario.report(link.BoxSent(Resolve(lease))) == []
    scenario.advance(1)
    scenario.report(link.BoxSent(Resolve(lease)))

    assert isinstance(get_answer(scenario.state, lease), Rejection)


def test_short_lease_waits_for_its_gateway_only_as_long_as_a_new_lease_takes(reserved):
    scenario, lease = reserved
    scenario.state.boxes["a"].leases[lease].deadline = scenario.state.time + 4
    scenario.apply(commands.EndSession(GATEWAY))

    scenario.advance(8)
    assert scenario.report(link.BoxSent(Resolve(lease))) == []
    scenario.advance(1)
    scenario.report(link.BoxSent(Resolve(lease)))

    assert isinstance(get_answer(scenario.state, lease), Rejection)
    assert scenario.grant("a") != lease
