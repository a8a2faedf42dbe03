"""The API checks a bundle's files as the SDK does."""

from lomara.protocol import bundles, routes
from lomara.testing.api_cluster import OPERATOR


async def test_bundle_with_a_private_key_is_refused(api_cluster):
    files = {"trainer.py": b"", "keys/site.key": b"-----BEGIN PRIVATE KEY-----\n"}
    archive = bundles.pack_bundle({"bundle.toml": b'entry = "trainer"'} | files)
    path = routes.PUSH_BUNDLE.format_path(tenant="radiology")

    reply = await api_cluster.send("POST", path, OPERATOR, data=archive)

    assert reply.code == "invalid"
    assert "keys/site.key is a private key" in reply.json["message"]
    assert not api_cluster.state.bundles
