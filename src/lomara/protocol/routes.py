"""The routes of the HTTP API: the one source of paths, roles and the OpenAPI document."""

from dataclasses import dataclass
from typing import Generic, Literal, TypeVar
from urllib.parse import quote

from lomara.protocol import (
    api,
    cell_api,
    comparison,
    experiments_api,
    gateway_api,
    quota_api,
    recovery_api,
    site_api,
    statistics_api,
    usage_api,
)
from lomara.protocol.tasks import TaskSpec

ResponseT_co = TypeVar("ResponseT_co", covariant=True)

ANONYMOUS = "anonymous"  # A caller without a client certificate.
OPERATORS = frozenset({"operator"})
RESEARCHERS = OPERATORS | {"member"}  # A member is confined to the tasks of its tenant.
SITE_ADMINS = OPERATORS | {"site_admin"}  # A site administrator is confined to its site.
MONITORS = OPERATORS | {"monitor"}
TASK_READERS = RESEARCHERS | MONITORS
USERS = TASK_READERS | SITE_ADMINS
CLIENTS = USERS | {"box", "gateway", "fleet"}
BACKUP_TAKERS = OPERATORS | {"backup"}
EVERYONE = CLIENTS | BACKUP_TAKERS | {"node", ANONYMOUS}


@dataclass(frozen=True)
class Route(Generic[ResponseT_co]):
    """`request` is the query string of a GET route, and the JSON body of any other route."""

    name: str
    method: Literal["GET", "POST", "PUT", "DELETE"]
    path: str
    roles: frozenset[str]
    response: type[ResponseT_co]
    summary: str
    request: type | None = None

    def format_path(self, **parameters: str | int) -> str:
        return self.path.format_map(
            {name: quote(str(value), safe="") for name, value in parameters.items()}
        )


def has_task_id_parameter(path: str) -> bool:
    return path.startswith("/v1/tasks/")


# fmt: off
GET_HEALTH = Route(
    "get_health", "GET", "/healthz", EVERYONE, api.Health,
    "Answer while the coordinator process runs.", api.HealthQuery)
GET_READINESS = Route(
    "get_readiness", "GET", "/readyz", EVERYONE, api.Health,
    "Answer 200 if the coordinator reaches a leader with a quorum, and 503 otherwise.",
    api.ReadinessQuery)
GET_METRICS = Route(
    "get_metrics", "GET", "/metrics", MONITORS, str,
    "Get this coordinator's Prometheus metrics.")
GET_OPENAPI = Route(
    "get_openapi", "GET", "/v1/openapi.json", USERS, dict,
    "Get the OpenAPI document.")
GET_ENDPOINTS = Route(
    "get_endpoints", "GET", "/v1/endpoints", CLIENTS, api.Endpoints,
    "List the control addresses of the live aggregator workers.")
GET_STATUS = Route(
    "get_status", "GET", "/v1/status", USERS, api.ClusterStatus,
    "Get the cluster's status, also without a quorum.")
LIST_SITES = Route(
    "list_sites", "GET", "/v1/sites", USERS, api.SiteList,
    "List each site's boxes and participation.")
LIST_DATASETS = Route(
    "list_datasets", "GET", "/v1/datasets", TASK_READERS, statistics_api.DatasetList,
    "List the datasets that a tenant may use, with each site's boxes and terms.",
    statistics_api.DatasetQuery)
LIST_GATEWAYS = Route(
    "list_gateways", "GET", "/v1/gateways", MONITORS | SITE_ADMINS, gateway_api.GatewayList,
    "List the gateways, or those of a site administrator's site.")
GET_GATEWAY_SETTINGS = Route(
    "get_gateway_settings", "GET", "/v1/gateway-settings", frozenset({"gateway"}),
    gateway_api.GatewaySettings, "Get what the calling gateway needs to serve its site's boxes.")
DRAIN_NODE = Route(
    "drain_node", "PUT", "/v1/nodes/{node}/drain", OPERATORS, api.Empty,
    "Move boxes and blobs off a node, or stop doing so.", api.DrainRequest)

SUBMIT_TASK = Route(
    "submit_task", "POST", "/v1/tasks", RESEARCHERS, api.SubmitResponse,
    "Submit a task. The body is the spec as one line of JSON, a line feed, then the initial "
    "model in safetensors format. Content-Length is required.", TaskSpec)
LIST_TASKS = Route(
    "list_tasks", "GET", "/v1/tasks", TASK_READERS, api.TaskList,
    "List the tasks with their shares and latest versions.")
LIST_RESULTS = Route(
    "list_results", "GET", "/v1/results", TASK_READERS, statistics_api.TaskResultList,
    "List the tasks with their specs, and their latest and best versions.")
COMPARE_TASKS = Route(
    "compare_tasks", "GET", "/v1/comparison", TASK_READERS, comparison.ComparedTaskList,
    "Get one metric of up to 16 tasks' best versions, as `lomara task compare` lists it.",
    comparison.ComparisonQuery)
GET_TASK = Route(
    "get_task", "GET", "/v1/tasks/{task}", TASK_READERS, api.TaskDetail,
    "Get a task's spec, share, open round and errors.", api.TaskQuery)
LIST_SITE_METRICS = Route(
    "list_site_metrics", "GET", "/v1/tasks/{task}/sites", TASK_READERS, api.SiteMetricsList,
    "List a task's updates, errors and metrics for each site.", api.SiteMetricsQuery)
PAUSE_TASK = Route(
    "pause_task", "POST", "/v1/tasks/{task}/pause", RESEARCHERS, api.Empty,
    "Stop leasing a task.")
RESUME_TASK = Route(
    "resume_task", "POST", "/v1/tasks/{task}/resume", RESEARCHERS, api.Empty,
    "Lease a paused or cancelled task again.")
UPDATE_TASK = Route(
    "update_task", "POST", "/v1/tasks/{task}/changes", RESEARCHERS, api.UpdateResponse,
    "Change a task's spec from a version on, or extend a finished task.", api.UpdateRequest)
FORK_TASK = Route(
    "fork_task", "POST", "/v1/tasks/{task}/forks", RESEARCHERS, api.SubmitResponse,
    "Start a new task from a retained version and its optimizer state.",
    experiments_api.ForkRequest)
PREVIEW_RECOVERY = Route(
    "preview_recovery", "GET", "/v1/tasks/{task}/recovery", RESEARCHERS, recovery_api.TaskRecovery,
    "List what a recovery of the task would discard now.")
RECOVER_TASK = Route(
    "recover_task", "POST", "/v1/tasks/{task}/recovery", RESEARCHERS, recovery_api.TaskRecovery,
    "Continue a task without the blobs that no live node can read.", recovery_api.RecoveryRequest)
CANCEL_TASK = Route(
    "cancel_task", "POST", "/v1/tasks/{task}/cancel", RESEARCHERS, api.Empty,
    "End a task and keep its versions.")
DELETE_TASK = Route(
    "delete_task", "DELETE", "/v1/tasks/{task}", RESEARCHERS, api.Empty,
    "Delete an ended task with its versions and pending updates.")
SET_TASK_WEIGHT = Route(
    "set_task_weight", "PUT", "/v1/tasks/{task}/weight", RESEARCHERS, api.Empty,
    "Set a task's weight within its tenant.", api.WeightRequest)
SET_TENANT_WEIGHT = Route(
    "set_tenant_weight", "PUT", "/v1/tenants/{tenant}/weight", OPERATORS, api.Empty,
    "Set a tenant's weight.", api.TenantWeightRequest)
SET_QUOTA = Route(
    "set_quota", "PUT", "/v1/tenants/{tenant}/quota", OPERATORS, api.Empty,
    "Set or remove a tenant's storage quota.", quota_api.QuotaRequest)
LIST_QUOTAS = Route(
    "list_quotas", "GET", "/v1/quotas", TASK_READERS, quota_api.QuotaList,
    "List each tenant's reserved storage and quota.")
LIST_PENDING_LEASES = Route(
    "list_pending_leases", "GET", "/v1/tasks/{task}/pending", RESEARCHERS, api.PendingLeases,
    "List the acknowledged updates that are in no version yet.")
GET_SHARE_HISTORY = Route(
    "get_share_history", "GET", "/v1/shares", TASK_READERS, api.ShareHistory,
    "Get each task's recent slots and entitlement.", api.ShareHistoryQuery)
LIST_TENANTS = Route(
    "list_tenants", "GET", "/v1/tenants", TASK_READERS, usage_api.TenantList,
    "List each tenant's weight, entitlement and dominant share.")
GET_USAGE = Route(
    "get_usage", "GET", "/v1/usage", USERS, usage_api.UsageReport,
    "Get device time and bytes by month, tenant, task and site.", usage_api.UsageQuery)
LIST_FAMILIES = Route(
    "list_families", "GET", "/v1/families", TASK_READERS, api.FamilyList,
    "List the merge families with their groups and affinity matrices.")
SPLIT_FAMILY = Route(
    "split_family", "POST", "/v1/families/{family}/split", RESEARCHERS, api.Empty,
    "Split a merged job into the given groups.", api.SplitRequest)

LIST_RECENT_VERSIONS = Route(
    "list_recent_versions", "GET", "/v1/versions", TASK_READERS, api.VersionList,
    "List every task's latest version, or all since a cluster time.", api.RecentVersionQuery)
LIST_VERSIONS = Route(
    "list_versions", "GET", "/v1/tasks/{task}/versions", TASK_READERS, api.VersionList,
    "List a task's versions.", api.VersionQuery)
GET_VERSION = Route(
    "get_version", "GET", "/v1/tasks/{task}/versions/{version}", TASK_READERS, api.VersionInfo,
    "Get a version by number, `latest` or `best`. The read is linearizable on every coordinator.")
GET_ARRAYS = Route(
    "get_arrays", "GET", "/v1/tasks/{task}/versions/{version}/arrays", RESEARCHERS,
    statistics_api.VersionArrays, "Get the sums of the arrays of a retained version's evaluations.",
    statistics_api.ArrayQuery)
PIN_VERSION = Route(
    "pin_version", "PUT", "/v1/tasks/{task}/versions/{version}/pin", RESEARCHERS, api.VersionInfo,
    "Keep a version beyond retain_versions, or stop doing so.", api.PinRequest)
GET_MANIFEST = Route(
    "get_manifest", "GET", "/v1/tasks/{task}/versions/{version}/manifest", RESEARCHERS,
    api.Manifest, "List the updates in a version.")
PULL_MODEL = Route(
    "pull_model", "GET", "/v1/tasks/{task}/versions/{version}/model", RESEARCHERS, bytes,
    "Download a version in safetensors format.")

PUSH_BUNDLE = Route(
    "push_bundle", "POST", "/v1/tenants/{tenant}/bundles", RESEARCHERS, site_api.BundleInfo,
    "Store trainer code. The body is a zip archive, which is repacked to give its digest.")
DELETE_BUNDLE = Route(
    "delete_bundle", "DELETE", "/v1/tenants/{tenant}/bundles/{bundle}", RESEARCHERS, api.Empty,
    "Delete a bundle that no task names and that has never run.")
LIST_BUNDLES = Route(
    "list_bundles", "GET", "/v1/bundles", USERS, site_api.BundleList,
    "List the bundles with their tasks and approvals.")
PULL_BUNDLE = Route(
    "pull_bundle", "GET", "/v1/bundles/{bundle}", RESEARCHERS | SITE_ADMINS | {"box"}, bytes,
    "Download a bundle's zip archive. A box may do so once its site has approved it.")

GET_SITE = Route(
    "get_site", "GET", "/v1/sites/{site}", SITE_ADMINS | MONITORS, site_api.SiteRules,
    "Get a site's pause, hours, withdrawals and approvals.")
LIST_SITE_BOXES = Route(
    "list_site_boxes", "GET", "/v1/sites/{site}/boxes", SITE_ADMINS | MONITORS, site_api.BoxList,
    "List a site's boxes, online or not.")
LIST_SITE_TASKS = Route(
    "list_site_tasks", "GET", "/v1/sites/{site}/tasks", SITE_ADMINS, site_api.SiteTaskList,
    "List every spec that has run at a site, deleted tasks' too, and those that ask for its data.")
GET_SITE_CELL = Route(
    "get_site_cell", "GET", "/v1/sites/{site}/cell", SITE_ADMINS | MONITORS, cell_api.SiteCell,
    "Get the cell that owns a site, and the one to which it is moving.")
SET_SITE_CELL = Route(
    "set_site_cell", "PUT", "/v1/sites/{site}/cell", OPERATORS | {"fleet"}, cell_api.SiteCell,
    "Assign a site to a cell, or begin to move it there. A fleet may name no cell.",
    cell_api.SiteCellRequest)
PAUSE_SITE = Route(
    "pause_site", "POST", "/v1/sites/{site}/pause", SITE_ADMINS, api.Empty,
    "Revoke a site's leases, and grant it no others.")
RESUME_SITE = Route(
    "resume_site", "POST", "/v1/sites/{site}/resume", SITE_ADMINS, api.Empty,
    "End a site's pause.")
SET_SITE_HOURS = Route(
    "set_site_hours", "PUT", "/v1/sites/{site}/hours", SITE_ADMINS, api.Empty,
    "Set the hours in which a site's boxes may hold leases.", site_api.AllowedHours)
WITHDRAW_SITE = Route(
    "withdraw_site", "PUT", "/v1/sites/{site}/withdrawals/{task}", SITE_ADMINS, api.Empty,
    "Withdraw a site from a task, and from its tenant's later tasks of that name.")
REJOIN_SITE = Route(
    "rejoin_site", "DELETE", "/v1/sites/{site}/withdrawals/{task}", SITE_ADMINS, api.Empty,
    "End a withdrawal.", site_api.RejoinRequest)
APPROVE_BUNDLE = Route(
    "approve_bundle", "PUT", "/v1/sites/{site}/approvals/{bundle}", SITE_ADMINS - OPERATORS,
    api.Empty, "Let a site's boxes fetch and run a bundle.")
REVOKE_APPROVAL = Route(
    "revoke_approval", "DELETE", "/v1/sites/{site}/approvals/{bundle}", SITE_ADMINS, api.Empty,
    "Revoke an approval, and the bundle's leases at the site.")

CREATE_SITE_TOKEN = Route(
    "create_site_token", "POST", "/v1/tokens", SITE_ADMINS, api.SiteTokenResponse,
    "Create an expiring token with which a site's boxes enrol.", api.SiteTokenRequest)
DELETE_SITE_TOKENS = Route(
    "delete_site_tokens", "DELETE", "/v1/sites/{site}/tokens", SITE_ADMINS, api.Empty,
    "Invalidate every token of a site. Enrolled boxes are unaffected.")
ENROL_BOX = Route(
    "enrol_box", "POST", "/v1/enrol", EVERYONE, api.IssuedCertificate,
    "Exchange a site token's secret and a CSR for a certificate.", api.EnrolRequest)
RENEW_CERTIFICATE = Route(
    "renew_certificate", "POST", "/v1/renew", CLIENTS | BACKUP_TAKERS, api.IssuedCertificate,
    "Get a new certificate for the caller's identity.", api.RenewRequest)
CREATE_USER = Route(
    "create_user", "POST", "/v1/users", OPERATORS, api.IssuedCertificate,
    "Sign a user's CSR.", api.UserRequest)
CREATE_USER_TOKEN = Route(
    "create_user_token", "POST", "/v1/user-tokens", OPERATORS, api.UserTokenResponse,
    "Create an expiring token with which one user certifies one key.", api.UserTokenRequest)
ENROL_USER = Route(
    "enrol_user", "POST", "/v1/enrol-user", EVERYONE, api.IssuedCertificate,
    "Exchange a user token's secret and a CSR for a certificate.", api.EnrolUserRequest)
LIST_OUTDATED_CERTIFICATES = Route(
    "list_outdated_certificates", "GET", "/v1/outdated-certificates", OPERATORS,
    api.OutdatedCertificates, "List who has yet to renew during a rotation.", api.CertificateQuery)
SET_REVOCATION = Route(
    "set_revocation", "PUT", "/v1/revocations", SITE_ADMINS, api.Empty,
    "Revoke or reinstate a certificate serial, box, site or user.", api.RevocationRequest)
LIST_REVOCATIONS = Route(
    "list_revocations", "GET", "/v1/revocations", OPERATORS, api.RevocationList,
    "List what is revoked.")
GET_AUDIT_LOG = Route(
    "get_audit_log", "GET", "/v1/audit", OPERATORS, api.AuditLog,
    "List the latest administrative actions.", api.AuditQuery)

CREATE_SNAPSHOT = Route(
    "create_snapshot", "POST", "/v1/backup/snapshot", BACKUP_TAKERS, bytes,
    "Download a consistent snapshot of the replicated state.")
DOWNLOAD_BLOB = Route(
    "download_blob", "GET", "/v1/backup/blobs/{blob}", BACKUP_TAKERS, bytes,
    "Download a blob of a snapshot. Each backup request postpones deletions for 120 s.",
    api.BlobQuery)
# fmt: on

ROUTES: tuple[Route[object], ...] = tuple(
    value for value in list(globals().values()) if isinstance(value, Route)
)
