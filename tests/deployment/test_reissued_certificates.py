"""Certificates of boxes and gateways that `lomara certificate reissue` replaces."""

import asyncio
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

import pytest

from lomara.agent.site import identity as site_identity
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.reissue import reissue_certificates
from lomara.protocol.errors import LomaraError
from lomara.security.certificates import BOX_LIFETIME, load_certificate
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity
from lomara.testing.waiting import wait_until_async


def create_credentials(path: Path, role: str, lifetime: timedelta = BOX_LIFETIME):
    directory, credentials = (
        create_cluster(path / "cluster", plan_nodes()),
        Credentials(path / role),
    )
    directory.issue_credentials(credentials, Identity(role, "name", "north"), lifetime)
    return directory, credentials


@pytest.mark.parametrize("role", ["box", "gateway"])
def test_reissued_certificate_has_the_lifetime_of_an_enrolled_one(tmp_path: Path, role: str):
    directory, credentials = create_credentials(tmp_path, role)

    reissue_certificates(directory, [credentials.directory])

    expiry = load_certificate(credentials.certificate_path).not_valid_after_utc
    assert expiry <= datetime.now(UTC) + BOX_LIFETIME


async def test_running_agent_loads_a_reissued_certificate(tmp_path: Path, monkeypatch, caplog):
    monkeypatch.setattr(site_identity, "_RENEWAL_CHECK_SECONDS", 0.01)
    directory, credentials = create_credentials(tmp_path, "box")
    connector, on_renewal = mock.Mock(authorities=None, ssl_context=None), mock.Mock()
    content = credentials.certificate_path.read_bytes()
    task = asyncio.create_task(
        site_identity.maintain_certificate(credentials, connector, mock.Mock(), on_renewal)
    )
    await asyncio.sleep(0)

    async def has_warned():
        return "cannot load" in caplog.text

    async def has_reloaded():
        return on_renewal.called

    try:
        credentials.certificate_path.write_bytes(content[:100])  # A copy in progress.
        await wait_until_async(has_warned, 30)
        credentials.certificate_path.write_bytes(content)
        reissue_certificates(directory, [credentials.directory])
        await wait_until_async(has_reloaded, 30)
    finally:
        task.cancel()

    assert connector.ssl_context is not None
    assert on_renewal.call_count == 1
    assert not connector.send_request.called


async def test_renewal_is_repeated_after_a_failed_egress_entry(tmp_path: Path, monkeypatch):
    monkeypatch.setattr(site_identity, "_RENEWAL_CHECK_SECONDS", 0.01)
    _, credentials = create_credentials(tmp_path, "box", lifetime=timedelta(days=1))
    connector, egress_log = (
        mock.Mock(
            authorities=None,
        ),
        mock.Mock(),
    )
    egress_log.record.side_effect = LomaraError("unavailable", "the disk is full")
    task = asyncio.create_task(
        site_identity.maintain_certificate(credentials, connector, egress_log, mock.Mock())
    )

    await wait_until_async(lambda: task.done() or egress_log.record.call_count > 1, 30)

    assert task.cancel()
    assert not connector.send_request.called
