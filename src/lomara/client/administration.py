"""The calls of operators and site administrators, available as `Client.admin`."""

import os

from lomara.client.session import Session
from lomara.protocol import api, cell_api, quota_api, routes
from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path
from lomara.security.certificates import (
    create_private_key,
    create_signing_request,
    load_private_key,
)
from lomara.security.credentials import Credentials
from lomara.security.profile import Profile
from lomara.security.trust import update_trust


class Administration:
    def __init__(self, session: Session, profile: Profile) -> None:
        self._session = session
        self._profile = profile

    def list_weights(self) -> dict[str, dict[str, float]]:
        """Return the weights by name, under the keys "tenant" and "task"."""
        listing = self._session.call(routes.LIST_TASKS)
        return {
            "tenant": {task.tenant: 1.0 for task in listing.tasks} | listing.tenant_weights,
            "task": {task.name: task.weight for task in listing.tasks},
        }

    def set_task_weight(self, task: str, weight: float) -> None:
        self._session.call(routes.SET_TASK_WEIGHT, api.WeightRequest(weight), task=task)

    def set_tenant_weight(self, tenant: str, weight: float, *, force: bool = False) -> None:
        """Without `force`, a tenant that has no task, member or weight yet is refused."""
        request = api.TenantWeightRequest(weight, force)
        self._session.call(routes.SET_TENANT_WEIGHT, request, tenant=tenant)

    def list_quotas(self) -> list[quota_api.TenantQuota]:
        return self._session.call(routes.LIST_QUOTAS).quotas

    def set_quota(self, tenant: str, storage_bytes: int | None, *, force: bool = False) -> None:
        """None removes the quota. `force` is as for set_tenant_weight."""
        request = quota_api.QuotaRequest(storage_bytes, force)
        self._session.call(routes.SET_QUOTA, request, tenant=tenant)

    def drain_node(self, node: str, draining: bool = True) -> None:
        self._session.call(routes.DRAIN_NODE, api.DrainRequest(draining), node=node)

    def get_site_cell(self, site: str) -> cell_api.SiteCell:
        return self._session.call(routes.GET_SITE_CELL, site=site)

    def set_site_cell(self, site: str, cell: int) -> cell_api.SiteCell:
        """A site that has boxes then moves, until get_site_cell has no target_cell."""
        return self._session.call(routes.SET_SITE_CELL, cell_api.SiteCellRequest(cell), site=site)

    def create_site_token(self, site: str, valid_seconds: float = 86400) -> api.SiteTokenResponse:
        request = api.SiteTokenRequest(site, valid_seconds)
        return self._session.call(routes.CREATE_SITE_TOKEN, request)

    def delete_site_tokens(self, site: str) -> None:
        self._session.call(routes.DELETE_SITE_TOKENS, site=site)

    def create_user(
        self,
        name: str,
        role: api.UserRole,
        output_directory: str | os.PathLike[str],
        scope: str | None = None,
    ) -> api.IssuedCertificate:
        """Write a new profile. `scope` is a member's tenant or a site administrator's site."""
        credentials = Credentials(expand_path(output_directory))
        if credentials.directory.exists() and any(credentials.directory.iterdir()):
            raise LomaraError(
                "conflict", f"{output_directory} is not empty; expected a new profile directory"
            )
        key = create_private_key()
        request = api.UserRequest(name, role, create_signing_request(key), scope)
        issued = self._session.call(routes.CREATE_USER, request)
        authority_pem = self._profile.credentials.authority_path.read_text()
        credentials.save(authority_pem, issued.certificate, key)
        Profile(credentials, self._profile.coordinators, self._profile.insecure).save()
        return issued

    def create_user_token(
        self, name: str, role: api.UserRole, scope: str | None = None, valid_seconds: float = 86400
    ) -> api.UserTokenResponse:
        """Return a token for `lomara user enrol`, which creates the key on the user's machine."""
        request = api.UserTokenRequest(name, role, scope, valid_seconds)
        return self._session.call(routes.CREATE_USER_TOKEN, request)

    def list_outdated_certificates(self, serial_prefix: str) -> api.OutdatedCertificates:
        return self._session.call(
            routes.LIST_OUTDATED_CERTIFICATES, api.CertificateQuery(serial_prefix)
        )

    def renew_certificate(self) -> api.IssuedCertificate:
        """Replace this profile's certificate. Clients that are created afterwards use it."""
        credentials = self._profile.credentials
        request = api.RenewRequest(create_signing_request(load_private_key(credentials.key_path)))
        issued = self._session.call(routes.RENEW_CERTIFICATE, request)
        if issued.authorities:
            update_trust(credentials, issued.authorities)
        credentials.save_renewed_certificate(issued.certificate)
        return issued

    def set_revocation(
        self, kind: api.RevocationKind, name: str, revoked: bool = True, *, force: bool = False
    ) -> None:
        """Without `force`, a box, site or user of which the cluster has no record is refused."""
        self._session.call(routes.SET_REVOCATION, api.RevocationRequest(kind, name, revoked, force))

    def list_revocations(self) -> dict[str, list[str]]:
        return self._session.call(routes.LIST_REVOCATIONS).revoked

    def get_audit_log(self, limit: int = 100, skip_count: int = 0) -> list[api.AuditRecord]:
        """Return the `limit` entries before the newest `skip_count`, oldest first."""
        return self._session.call(routes.GET_AUDIT_LOG, api.AuditQuery(limit, skip_count)).entries
