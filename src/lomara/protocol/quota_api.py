"""The API's bodies for the tenants' storage quotas. Sizes are those of one copy."""

from msgspec import Struct

from lomara.protocol.api import Request
from lomara.protocol.values import NonNegativeInt


class QuotaRequest(Request):
    storage_bytes: NonNegativeInt | None  # None: no limit.
    force: bool = False  # Accept a tenant of which the cluster has no record.


class TenantQuota(Struct):
    tenant: str
    storage_bytes: int | None
    reserved_bytes: int  # What its tasks can come to keep, and its bundles.


class QuotaList(Struct):
    quotas: list[TenantQuota]
