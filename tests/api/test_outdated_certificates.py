"""A rotation knows everyone whom its last step would lock out, or says that it does not."""

from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest

from lomara.coordinator.api.name_validation import (
    check_tenant_exists,
    check_user_exists,
    describe_user,
)
from lomara.coordinator.api.operations.rotation import list_outdated_certificates
from lomara.core.cluster.access_record import apply_access_rules, copy_access_rules
from lomara.core.cluster.users import MAX_AUDIT_ENTRY_COUNT
from lomara.core.commands import EnrolBox, RecordAudit, SetClusterVersion, SetRevoked
from lomara.core.state import AuditEntry, ClusterState
from lomara.deployment import rotation
from lomara.deployment.local import LocalCluster
from lomara.leadership.controller import Controller
from lomara.protocol import api, routes
from lomara.protocol.errors import LomaraError
from lomara.security.identity import Identity

WALL_TIME = "2027-01-01T00:00:00+00:00"


def certify_user(controller, name, serial, action="create_user"):
    controller.apply(RecordAudit(AuditEntry(WALL_TIME, "operator:o", action, name, f"{serial=!s}")))


def fill_audit_log(controller):
    entry = AuditEntry(WALL_TIME, "operator:o", "set_weight", "tenant")
    controller.replay([RecordAudit(entry)] * MAX_AUDIT_ENTRY_COUNT)


def list_outdated(state):
    call = mock.Mock(state=state)
    call.decode_body.return_value = api.CertificateQuery("beef")
    call.decode_cell_answers.return_value = []
    return list_outdated_certificates(call)


def test_user_outlasts_the_audit_entry_and_a_restore_until_the_renewal():
    controller = Controller(ClusterState(copy_count=2))
    certify_user(controller, "maya", "dead01")
    certify_user(controller, "omar", "beef01")
    fill_audit_log(controller)
    outdated = list_outdated(controller.state)
    assert (outdated.users, outdated.user_record_start) == (["maya"], None)

    restored = Controller(ClusterState(copy_count=2, cluster_version=4))
    apply_access_rules(restored.state, copy_access_rules(controller.state))
    assert list_outdated(restored.state).users == ["maya", "omar"]
    certify_user(restored, "maya", "beef02", "renew_certificate")
    restored.apply(SetRevoked("user", "omar", True))
    assert list_outdated(restored.state).users == []


@pytest.mark.parametrize("cluster_version", [4, 5])
@pytest.mark.parametrize("remedy", ["renewal", "revocation", "expiry"])
def test_second_profile_of_a_user_is_listed(cluster_version, remedy, monkeypatch):
    controller = Controller(ClusterState(copy_count=2, cluster_version=cluster_version))
    for serial in ("dead01", "dead02"):
        certify_user(controller, "maya", serial, "enrol_user")
    certify_user(controller, "maya", "beef01 previous_serial=dead02", "renew_certificate")
    descriptions = rotation.describe_outdated_certificates(list_outdated(controller.state))
    assert descriptions == ["users maya (another profile, serial dead01)"]

    if remedy == "renewal":
        certify_user(controller, "maya", "beef02 previous_serial=dead01", "renew_certificate")
    elif remedy == "revocation":
        controller.apply(SetRevoked("serial", "dead01", True))
    else:
        wall_time = (datetime.fromisoformat(WALL_TIME) + timedelta(days=366)).timestamp()
        monkeypatch.setattr(ClusterState, "find_wall_time", lambda _: wall_time)

    assert list_outdated(controller.state).users == []


@pytest.mark.parametrize("was_full", [False, True])
def test_raise_of_the_version_keeps_what_the_audit_log_knows(was_full):
    controller = Controller(ClusterState(copy_count=2, cluster_version=4))
    if was_full:
        fill_audit_log(controller)
    certify_user(controller, "maya", "dead01")
    assert controller.state.user_serials == {}
    expected = api.OutdatedCertificates({}, [], ["maya"], [], WALL_TIME if was_full else None)
    assert list_outdated(controller.state) == expected

    controller.apply(SetClusterVersion(5))
    fill_audit_log(controller)
    assert list_outdated(controller.state) == expected


def test_enrolled_box_without_a_record_is_listed_until_it_is_revoked():
    controller = Controller(ClusterState(copy_count=2))
    controller.apply(EnrolBox("box", "north"))
    descriptions = rotation.describe_outdated_certificates(list_outdated(controller.state))
    assert descriptions == ["offline boxes box"]
    controller.apply(SetRevoked("box", "box", True))
    assert list_outdated(controller.state).unseen_boxes == []


@pytest.mark.parametrize(("age_days", "expected_count"), [(0, 1), (30, 0)])
def test_unrecorded_users_matter_only_if_the_old_authority_is_older(
    tmp_path, monkeypatch, age_days, expected_count
):
    cluster = LocalCluster.create(tmp_path)
    cluster.close()
    start = (datetime.now(UTC) - timedelta(days=age_days)).isoformat()
    monkeypatch.setattr(rotation, "Client", client_type := mock.MagicMock())
    admin = client_type.return_value.__enter__.return_value.admin
    admin.list_outdated_certificates.return_value = api.OutdatedCertificates({}, [], [], [], start)
    outdated = rotation.fetch_outdated_certificates(cluster.directory)
    assert len(rotation.describe_outdated_certificates(outdated)) == expected_count


def test_names_are_checked_after_their_audit_entries_are_dropped():
    controller = Controller(ClusterState(copy_count=2))
    detail = f"{describe_user(Identity('member', 'alice', 'lab'))}serial=beef"
    controller.apply(
        RecordAudit(AuditEntry(WALL_TIME, "operator:o", "create_user", "alice", detail))
    )
    fill_audit_log(controller)

    check_user_exists(controller.state, "alice")
    check_tenant_exists(controller.state, "lab")
    with pytest.raises(LomaraError, match="the closest is 'alice'"):
        check_user_exists(controller.state, "alicee")


async def test_gateway_of_a_revoked_site_is_not_listed(api_cluster):
    commands = [EnrolBox(f"{site}-gate", site, is_gateway=True) for site in ("north", "south")]
    await api_cluster.drivers[api_cluster.leader].execute(
        *commands, SetRevoked("site", "north", True)
    )

    listing = (await api_cluster.call(routes.LIST_GATEWAYS)).json

    assert [gateway["name"] for gateway in listing["gateways"]] == ["south-gate"]
