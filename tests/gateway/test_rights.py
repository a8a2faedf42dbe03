"""What the cluster refuses to the holder of a gateway's certificate."""

import asyncio
import contextlib

import aiohttp
import msgspec
import numpy as np
import pytest
from support.gateways import submit_task
from support.waiting import wait_until

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.link_version import (
    encode_hello,
)
from lomara.protocol.tensors import compute_digest, encode_update, parse_layout, view_tensors
from lomara.protocol.values import Blob
from lomara.security.credentials import Credentials
from lomara.transport.messages import (
    Backlog,
    Continue,
    Download,
    GetBacklog,
    GetBlob,
    PutSum,
    SumAccepted,
    SumMember,
)
from lomara.transport.pool import ConnectionPool, receive_reply

pytestmark = pytest.mark.slow


class Sites:
    """Two sites with one leased box each, and the certificate of the first one's gateway."""

    def __init__(self, client, gateway, own_box, other_box) -> None:
        self.client, self.gateway, self.own_box, self.other_box = (
            client,
            gateway,
            own_box,
            other_box,
        )
        self.context = Credentials(gateway.directory / "state" / "identity").create_client_context()
        self.pool = ConnectionPool(self.context, timeout_seconds=30, max_idle_count=0)

    async def send_request(self, request, body=b""):
        connection, reply = await self.pool.send_request(
            self.other_box.welcome.bulk_address, request
        )
        if isinstance(reply, Continue):
            await connection.send_body(memoryview(body))
            reply = await receive_reply(connection)
        connection.abort()
        return reply

    async def put_sum(self, step=1.0, count_step=1, members=None):
        """The default member declares a step of 1 with 10 samples."""
        model = self.own_box.model
        base, layout = view_tensors(model), parse_layout(model)
        update = encode_update(model, {"weight": base["weight"] + 1, "count": base["count"]}).data
        total = bytearray(get_sum_layout(layout).size)
        accumulate_terms(total, layout, [Term(update, 10.0)])
        view_tensors(total)["weight"][:] *= step
        view_tensors(total)["count"][...] = 10 * count_step
        request = PutSum(len(total), compute_digest(total), members or [self.create_member()])
        return await self.send_request(request, total)

    def create_member(self, box=None, step=1.0):
        norm = step * float(np.sqrt(view_tensors(self.own_box.model)["weight"].size))
        return SumMember((box or self.own_box).grant.ticket, 10, norm, {}, None)

    async def send_reports(self, reports, name=None):
        """Return the orders until the reports are committed, or None if the link ends first."""
        status = self.client.get_status()
        index = [node.name for node in status.nodes].index(status.leader)
        url = f"https://{self.client.profile.coordinators[index]}{link.LINK_PATH}"
        node = f"{self.gateway.name.removesuffix('-gateway')}/{self.gateway.name}"
        info = link.WorkerInfo(name or f"{node}/9", node, "127.0.0.1:9", "127.0.0.1:9", "", 0)
        credits, orders = link.Credits(0.0, float("nan"), 99), []
        async with (
            aiohttp.ClientSession() as http,
            http.ws_connect(url, ssl=self.context) as socket,
        ):
            await socket.send_bytes(encode_hello(link.LinkHello(info, None, 0.0)))
            with contextlib.suppress(OSError):
                await socket.send_bytes(
                    msgspec.msgpack.encode(link.ReportFrame(1, reports, credits))
                )
            async for message in socket:
                if message.type == aiohttp.WSMsgType.BINARY:
                    frame = msgspec.msgpack.decode(message.data, type=link.OrderFrame)
                    orders += frame.orders
                    if frame.committed_sequence == 1:
                        return orders
        return None


@pytest.fixture
async def sites(request, client, start_gateway, create_box):
    name = request.node.name.removeprefix("test_")[:30]
    gateway = start_gateway(name)
    boxes = [await create_box(site, 0) for site in (name, f"other-{name}")]
    for box, site in zip(boxes, (name, f"other-{name}"), strict=True):
        submit_task(client, site)
        await box.connect(None if site == name else box.connector.control_addresses[0])
        await box.start_lease()
    return Sites(client, gateway, *boxes)


async def test_transfers_are_limited_to_its_own_leases(sites):
    other_ticket = sites.other_box.grant.ticket
    model = sites.other_box.grant
    for request in (Download(other_ticket), GetBlob("1-a", model.model_digest, model.model_size)):
        with pytest.raises(LomaraError) as refusal:
            await sites.send_request(request)
        assert refusal.value.code == "forbidden"
    with pytest.raises(LomaraError, match="not that of a gateway of other"):
        await sites.put_sum(members=[sites.create_member(sites.other_box)])
    assert (await sites.send_request(Download(sites.own_box.grant.ticket))).size > 0


async def test_sum_is_bounded_by_its_members(sites):
    for arguments, message in (
        ({"step": 1.01}, "norm .* exceeds"),
        ({"step": np.nan}, "norm nan"),
        ({"count_step": 2**33}, "integer tensor 'count'"),
        ({"step": 1e9, "members": [sites.create_member(step=1e9)]}, "that their tickets allow"),
        ({"members": [sites.create_member()] * 2}, "lists a lease twice"),
    ):
        with pytest.raises(LomaraError, match=message):
            await sites.put_sum(**arguments)

    accepted = await sites.put_sum()

    assert isinstance(accepted, SumAccepted)
    assert await sites.send_request(GetBacklog()) == Backlog(0)  # Also after the refused sums.
    heavier = [msgspec.structs.replace(accepted.report.updates[0], weight=1e6)]
    assert (
        await sites.send_reports([msgspec.structs.replace(accepted.report, updates=heavier)])
        is None
    )
    orders = await sites.send_reports([accepted.report])
    (verdict,) = [order for order in orders if isinstance(order, link.SumVerdict)]
    assert verdict.acknowledged == [sites.own_box.grant.lease]


async def test_link_carries_nothing_of_other_sites_or_of_storage(sites):
    initial_epoch = sites.client.get_status().epoch
    other_lease = sites.other_box.grant.lease
    blob = Blob("1-a", "0" * 32, 1, ["node0", "node1"])
    for report in (
        link.BoxSent(Release(other_lease, "failed")),
        link.UpdateRejected(other_lease, "invalid", ""),
        link.ReserveMembers("0" * 32, [other_lease], False),
        link.SumStored(blob, [link.Update(sites.own_box.grant.lease, 1, 1.0, 1.0, {})]),
        link.CopyLost("1-a"),
        link.SumsCompacted(1, 1, blob),
    ):
        assert await sites.send_reports([report]) is None
    assert await sites.send_reports([], name="node0/0") is None

    orders = await sites.send_reports([link.SpoolChanged(10**9)])

    assert {type(order) for order in orders} == {link.Directory, link.RoundDeadlines}
    encoded = msgspec.json.encode(orders).decode()
    assert "other-" not in encoded
    upload = await sites.other_box.upload(1)
    assert (await upload.wait_for_answer()).lease == other_lease
    assert sites.client.get_status().epoch == initial_epoch


async def test_box_of_another_site_and_a_revoked_gateway_are_refused(sites):
    address = sites.own_box.control.address
    await sites.other_box.connector.refresh_control_addresses()
    assert not sites.other_box.connector.gateway_authority
    sites.other_box.connector.gateway_authority = sites.own_box.connector.gateway_authority
    sites.other_box.connector.ssl_context = sites.other_box.connector.ssl_context
    with pytest.raises(ConnectionError, match="this gateway serves"):
        await sites.other_box.connect(address)
    with pytest.raises(OSError, match="Hostname mismatch"):
        await sites.own_box.connect("elsewhere@" + address.partition("@")[2])

    sites.client.admin.set_revocation("box", sites.gateway.name)

    await asyncio.to_thread(wait_until, lambda: sites.gateway.get_status() is None)
    await asyncio.to_thread(wait_until, lambda: "is revoked" in sites.gateway.read_log())
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        await sites.send_reports([])
    with pytest.raises(LomaraError, match="is revoked"):
        await sites.send_request(Download(sites.own_box.grant.ticket))
