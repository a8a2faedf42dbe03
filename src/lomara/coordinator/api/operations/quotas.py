"""Operations on the tenants' storage quotas."""

from collections import Counter
from collections.abc import Iterator

from lomara.coordinator.api.access import can_access_tenant
from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.name_validation import check_tenant_exists
from lomara.core.commands import SetStorageQuota
from lomara.core.tasks.storage_quotas import add_reserved_bytes
from lomara.protocol.quota_api import QuotaList, QuotaRequest, TenantQuota


def list_quotas(call: Call) -> QuotaList:
    reserved = Counter[str]()

    def describe_quotas() -> Iterator[TenantQuota]:
        quotas = call.state.storage_quotas
        for name in sorted({*quotas, *reserved}):
            if can_access_tenant(call.identity, name):
                yield TenantQuota(name, quotas.get(name), reserved[name])

    call.builder.add_steps(add_reserved_bytes(reserved, call.state))
    return QuotaList(call.builder.create_list(describe_quotas()))


def set_quota(call: Call) -> Change:
    tenant, request = call.parameters["tenant"], call.decode_body(QuotaRequest)
    if not request.force and tenant not in call.state.storage_quotas:
        check_tenant_exists(call.state, tenant)
    command = SetStorageQuota(tenant, request.storage_bytes)
    return Change([command], tenant, f"storage_bytes={request.storage_bytes}")


QUERIES: tuple[Query, ...] = (list_quotas,)
ACTIONS: tuple[Action, ...] = (set_quota,)
