"""A burst of actions needs a bounded number of a follower's connections to the leader."""

import asyncio
from functools import partial

from support.enrolment import KEY, SIGNING, create_token, enrol_box

from lomara.coordinator.api import pacing
from lomara.coordinator.api.forwarding import LeaderForwarder
from lomara.protocol import routes
from lomara.protocol.enrolment import decode_site_token
from lomara.security.certificates import create_private_key, create_signing_request
from lomara.security.credentials import Credentials


async def test_surplus_enrolments_are_refused_without_reaching_the_leader(api_cluster, monkeypatch):
    token = (await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "north"})).json["token"]
    body = {
        "secret": decode_site_token(token).secret,
        "certificate_request": create_signing_request(create_private_key()),
    }
    monkeypatch.setattr(pacing, "MAX_FORWARDED_ACTION_COUNT", 3)
    monkeypatch.setattr(pacing, "MAX_ACTION_WAIT_SECONDS", 0.01)
    may_answer, run_operation = asyncio.Event(), LeaderForwarder.run_operation
    forwarded_bodies = set()

    async def delay_enrolment(self, envelope):
        if envelope.operation == routes.ENROL_BOX.name:
            forwarded_bodies.add(bytes(envelope.body))
            await may_answer.wait()
        return await run_operation(self, envelope)

    monkeypatch.setattr(LeaderForwarder, "run_operation", delay_enrolment)
    node = next(name for name in api_cluster.drivers if name != api_cluster.leader)
    replies = asyncio.as_completed(
        [api_cluster.call(routes.ENROL_BOX, body | {"box": f"b{i}"}, None, node) for i in range(10)]
    )

    assert [(await next(replies)).code for _ in range(7)] == ["overloaded"] * 7
    other_reply = await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "south"}, node=node)
    assert other_reply.code == "ok"
    may_answer.set()
    assert [(await reply).code for reply in replies] == ["ok"] * 3
    assert len(forwarded_bodies) == 3


async def test_renewals_of_many_sites_share_the_limit(api_cluster, monkeypatch, tmp_path):
    box_credentials = []
    for site in ("north", "south", "east"):
        token = await create_token(api_cluster, site)
        reply = await enrol_box(api_cluster, token, f"{site}-box")
        box_credentials.append(credentials := Credentials(tmp_path / site))
        credentials.save(token.authority, reply.json["certificate"], KEY)
    monkeypatch.setattr(pacing, "MAX_FORWARDED_ACTION_COUNT", 1)
    monkeypatch.setattr(pacing, "MAX_ACTION_WAIT_SECONDS", 0.01)
    run_operation = LeaderForwarder.run_operation
    may_answer, is_decided, forwarded_sites = asyncio.Event(), asyncio.Event(), set()

    async def delay_renewal(self, envelope):
        if envelope.operation == routes.RENEW_CERTIFICATE.name:
            forwarded_sites.add(envelope.identity.scope)
            if len(forwarded_sites) == len(box_credentials):
                is_decided.set()
            await may_answer.wait()
        return await run_operation(self, envelope)

    async def renew_certificate(credentials):
        call = partial(api_cluster.call, routes.RENEW_CERTIFICATE, SIGNING, credentials, node)
        try:
            while (code := (await call()).code) in ("no_quorum", "unavailable"):
                await asyncio.sleep(0.05)
            return code
        finally:
            is_decided.set()

    monkeypatch.setattr(LeaderForwarder, "run_operation", delay_renewal)
    node = next(name for name in api_cluster.drivers if name != api_cluster.leader)
    renewals = asyncio.gather(*map(renew_certificate, box_credentials))
    await is_decided.wait()
    forwarded_count = len(forwarded_sites)
    may_answer.set()
    assert set(await renewals) == {"ok", "overloaded"}
    assert forwarded_count < len(box_credentials)
