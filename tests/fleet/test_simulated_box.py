"""A simulated box against a scripted worker."""

import asyncio
import time

from msgspec.structs import replace
from support.scripted_worker import ScriptedWorker, wait_until

from lomara.protocol.box import Release
from lomara.protocol.tasks import Member
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.fleet.box import FleetBox, ShardContext
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import Population
from lomara.simulation.workload import Scale, load_workload
from lomara.verification import history

WORKLOAD = load_workload("demo", Scale(fleet_scale=0.1, size_scale=0.01))
CATALOG = ModelCatalog(WORKLOAD)
SPEC = Population(WORKLOAD).create_box(0)
GRANT_FIELDS = {
    "members": [Member("staffing")],
    "dataset": "census",
    "trainer": "sensor",
    "uplink_mbps": SPEC.capacity.uplink_mbps,
}


async def test_lease_trains_and_is_recorded():
    events: list[history.Event] = []
    async with ScriptedWorker().serve() as worker, worker.create_connector() as connector:
        worker.model = bytes(CATALOG.create_initial_model("staffing"))
        worker.time_scale, worker.heartbeat_seconds = 100, 500
        context = ShardContext(
            connector, CATALOG, WORKLOAD.fleet, events.append, WorkloadClock(time.time(), 100)
        )
        box = FleetBox(SPEC, context)
        box.start()
        await worker.welcome_box()
        await worker.send_grant("sim-0:1", timeout_seconds=1e5, **GRANT_FIELDS)
        await worker.receive_message(Release)
        await box.box.wait_for_answers()
        await box.stop()

    expected = CATALOG.get_job(["staffing"]).train(worker.model, 0, SPEC.sample_count, "sim-0:1")
    assert worker.uploads["sim-0:1"][1] == b"".join(expected.parts)
    expected_types = [history.BoxUp, history.LeaseStart, history.LeaseEnd, history.Ack]
    assert [type(event) for event in events] == expected_types
    assert (events[2].outcome, events[2].sketch) == ("uploaded", expected.sketches)


async def test_dropout_ends_leases_without_closing_the_connection():
    events: list[history.Event] = []
    async with ScriptedWorker().serve() as worker, worker.create_connector() as connector:
        worker.model = bytes(CATALOG.create_initial_model("staffing"))
        context = ShardContext(
            connector, CATALOG, WORKLOAD.fleet, events.append, WorkloadClock(time.time(), 1)
        )
        box = FleetBox(replace(SPEC, outages=((0, 1000),)), context)
        box.start()
        await worker.welcome_box()
        await worker.send_grant("sim-0:1", train_seconds=300, **GRANT_FIELDS)
        await wait_until(lambda: len(events) == 2)

        outages = asyncio.create_task(box.run_outages())
        await wait_until(lambda: isinstance(events[-1], history.BoxDown))
        await asyncio.sleep(0.1)
        assert events[-2].outcome == "vanished"
        assert worker.open_connection_count == 1

        outages.cancel()
        await wait_until(lambda: worker.open_connection_count == 0)
