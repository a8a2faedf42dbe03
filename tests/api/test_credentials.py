"""Enrolment, renewal, revocation and the audit log."""

import pytest
from support.enrolment import KEY, SIGNING, create_token, enrol_box

from lomara.protocol import link, routes
from lomara.protocol.enrolment import SiteToken, decode_site_token, encode_site_token
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials
from lomara.testing.api_cluster import OPERATOR, SITE_ADMIN


def save_credentials(directory, token, reply):
    credentials = Credentials(directory)
    credentials.save(token.authority, reply.json["certificate"], KEY)
    return credentials


async def test_box_enrols_renews_and_is_revoked(api_cluster, tmp_path):
    token = await create_token(api_cluster, "north")
    assert api_cluster.get_address("node0") in token.coordinators
    first = save_credentials(tmp_path / "first", token, await enrol_box(api_cluster, token))
    renewal = await api_cluster.call(routes.RENEW_CERTIFICATE, SIGNING, first)
    second = save_credentials(tmp_path / "second", token, renewal)
    identity = second.load_identity()
    assert (identity.role, identity.name, identity.scope) == ("box", "box-1", "north")

    async def list_renewal_codes():
        replies = [
            await api_cluster.call(routes.RENEW_CERTIFICATE, SIGNING, item)
            for item in (first, second)
        ]
        return [reply.code for reply in replies]

    serial = "00" + first.load_identity().serial.upper()
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "serial", "name": serial})
    assert await list_renewal_codes() == ["unauthenticated", "ok"]
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "box", "name": "box-1"}, SITE_ADMIN)
    assert await list_renewal_codes() == ["unauthenticated", "unauthenticated"]
    assert (await enrol_box(api_cluster, token)).code == "forbidden"
    reinstatement = {"kind": "box", "name": "box-1", "revoked": False}
    await api_cluster.call(routes.SET_REVOCATION, reinstatement, SITE_ADMIN)
    assert await list_renewal_codes() == ["unauthenticated", "ok"]
    for caller in (OPERATOR, SITE_ADMIN):  # The site cannot take over an operator's revocation.
        await api_cluster.call(routes.SET_REVOCATION, {"kind": "box", "name": "box-1"}, caller)
    assert (await api_cluster.call(routes.SET_REVOCATION, reinstatement, SITE_ADMIN)).status == 403
    await api_cluster.call(routes.SET_REVOCATION, reinstatement)
    assert await list_renewal_codes() == ["unauthenticated", "ok"]


async def test_box_name_stays_with_its_site(api_cluster):
    north, south = [await create_token(api_cluster, site) for site in ("north", "south")]
    codes = [(await enrol_box(api_cluster, token)).code for token in (north, south, north)]
    assert codes == ["ok", "conflict", "ok"]
    assert (await enrol_box(api_cluster, south, "sim-1")).code == "invalid"


async def test_name_of_an_online_box_or_gateway_cannot_enrol_again(api_cluster):
    token = await create_token(api_cluster, "north")
    gateway = {"secret": token.secret, "box": "edge", "role": "gateway", **SIGNING}

    async def list_codes():
        reply = await api_cluster.call(routes.ENROL_BOX, gateway, None)
        return [(await enrol_box(api_cluster, token)).code, reply.code]

    assert await list_codes() == await list_codes() == ["ok", "ok"]
    api_cluster.join_boxes({"box-1": "north"})
    address = "north@127.0.0.1:1"
    info = link.WorkerInfo("north/edge/0", "north/edge", address, address, "", 0, site="north")
    term = api_cluster.drivers[api_cluster.leader].get_term()
    term.submit(lambda controller: controller.connect(link.LinkHello(info, None, 0.0)))

    assert await list_codes() == ["conflict", "conflict"]


async def test_expired_deleted_and_revoked_tokens_enrol_nothing(api_cluster):
    expired = await create_token(api_cluster, "west", valid_seconds=1e-9)
    assert (await enrol_box(api_cluster, expired)).code == "unauthenticated"
    deleted = [await create_token(api_cluster, "north") for _ in range(2)]
    revoked = await create_token(api_cluster, "south")
    await api_cluster.call(routes.DELETE_SITE_TOKENS, site="north")
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "site", "name": "south"})
    codes = [(await enrol_box(api_cluster, token)).code for token in (*deleted, revoked)]
    assert codes == ["unauthenticated", "unauthenticated", "forbidden"]
    assert api_cluster.state.enrolled_boxes == {}


@pytest.mark.slow
async def test_secret_is_in_neither_the_state_nor_the_log(api_cluster, caplog):
    caplog.set_level("INFO")
    token = await create_token(api_cluster, "north")
    await enrol_box(api_cluster, token)
    assert token.secret.encode() not in (await api_cluster.call(routes.CREATE_SNAPSHOT)).body
    assert token.secret not in repr([vars(record) for record in caplog.records])
    page = (await api_cluster.call(routes.GET_AUDIT_LOG, {"limit": 2, "skip_count": 1})).json
    assert [entry["action"] for entry in page["entries"]] == ["create_site_token", "enrol_box"]


async def test_invalid_credential_requests_are_refused(api_cluster):
    for route, body, expected in [
        (routes.CREATE_USER, {"name": "a", "role": "node", **SIGNING}, "invalid"),
        (routes.CREATE_USER, {"name": "a", "role": "member", **SIGNING}, "invalid"),
        (routes.RENEW_CERTIFICATE, {"certificate_request": "text"}, "invalid"),
        (routes.SET_REVOCATION, {"kind": "serial", "name": "xyz"}, "invalid"),
        (routes.SET_REVOCATION, {"kind": "user", "name": OPERATOR.name}, "conflict"),
    ]:
        assert (await api_cluster.call(route, body)).code == expected, body
    assert api_cluster.state.audit_log == []


def test_truncated_token_is_refused():
    text = encode_site_token(SiteToken("north", ["127.0.0.1:1"], "pem", "secret"))
    assert decode_site_token(f" {text}\r\n").secret == "secret"
    for length in range(len(text.rstrip("="))):
        with pytest.raises(LomaraError, match="site token"):
            decode_site_token(text[:length])


async def test_mistyped_name_does_not_seem_to_withdraw_access(api_cluster):
    await enrol_box(api_cluster, await create_token(api_cluster, "north"))
    assert (await api_cluster.call(routes.DELETE_SITE_TOKENS, site="nort")).code == "not_found"
    for kind, name in (("box", "box-11"), ("site", "nort")):
        request = {"kind": kind, "name": name}
        assert (await api_cluster.call(routes.SET_REVOCATION, request)).code == "not_found"
        assert name not in api_cluster.state.revoked.get(kind, ())
        await api_cluster.call(routes.SET_REVOCATION, request | {"force": True})
        assert name in api_cluster.state.revoked[kind]


async def test_invalid_name_is_explained_in_words(api_cluster):
    reply = await api_cluster.call(routes.CREATE_SITE_TOKEN, {"site": "St Mary"})
    assert "key `site`: expected a name of up to 64 letters" in reply.json["message"]


async def test_only_a_revoked_name_is_reinstated(api_cluster):
    request = {"kind": "user", "name": "maya", "force": True}
    await api_cluster.call(routes.SET_REVOCATION, request)
    for kind, name in (("user", "maia"), ("box", "maya"), ("serial", "ab")):
        request = {"kind": kind, "name": name, "revoked": False}
        assert (await api_cluster.call(routes.SET_REVOCATION, request)).code == "not_found"

    for _ in range(2):  # An operator repeats the command if access.json was not saved.
        request = {"kind": "user", "name": "maya", "revoked": False}
        assert (await api_cluster.call(routes.SET_REVOCATION, request)).status == 200
    assert api_cluster.state.revoked["user"] == []
