"""Enrolment of boxes through the HTTP API."""

from lomara.protocol import routes
from lomara.protocol.enrolment import decode_site_token
from lomara.security.certificates import create_private_key, create_signing_request

KEY = create_private_key()
SIGNING = {"certificate_request": create_signing_request(KEY)}


async def create_token(cluster, site, **fields):
    reply = await cluster.call(routes.CREATE_SITE_TOKEN, {"site": site, **fields})
    return decode_site_token(reply.json["token"])


async def enrol_box(cluster, token, box="box-1"):
    return await cluster.call(
        routes.ENROL_BOX, {"secret": token.secret, "box": box, **SIGNING}, None
    )
