"""The SDK's entry point: tasks, versions and the cluster's status."""

import contextlib
import logging
import math
import os
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Literal, Self

import msgspec

from lomara.client.administration import Administration
from lomara.client.bundles import Bundles
from lomara.client.comparison import Comparison, compare_tasks
from lomara.client.session import Response, Session, decode_reply
from lomara.client.sites import Site
from lomara.client.specs import SpecSource, compare_specs, convert_changes, load_spec
from lomara.protocol import api, routes, statistics_api, usage_api
from lomara.protocol.clock import ClusterClock
from lomara.protocol.errors import LomaraError
from lomara.protocol.experiments_api import ForkRequest
from lomara.protocol.gateway_api import GatewayStatus
from lomara.protocol.limits import describe_excess
from lomara.protocol.recovery_api import RecoveryRequest, TaskRecovery
from lomara.protocol.spec_encoding import convert_to_table
from lomara.runtime.paths import expand_path
from lomara.security.expiry import USER_REMEDY, list_expiry_warnings
from lomara.security.profile import find_profile_directory, load_profile

if TYPE_CHECKING:
    from lomara.client.arrays import PooledArrays
    from lomara.client.models import Model, ModelSource

logger = logging.getLogger(__name__)

VersionSelector = int | Literal["latest", "best"]

_DOWNLOAD_CHUNK_BYTES = 1 << 20


class Client:
    """A connection to a cluster. Every method raises LomaraError on failure.

    `profile` is a profile directory; the default is LOMARA_PROFILE, or else the operator of the
    local cluster. `coordinators` overrides the profile's addresses. A call fails over between
    coordinators for up to `retry_seconds`. Threads and forked processes may share a client.
    """

    def __init__(
        self,
        profile: str | os.PathLike[str] | None = None,
        *,
        coordinators: Sequence[str] = (),
        retry_seconds: float = 30.0,
    ) -> None:
        self.profile = load_profile(
            find_profile_directory() if profile is None else expand_path(profile)
        )
        self.session = Session(
            self.profile.credentials, coordinators or self.profile.coordinators, retry_seconds
        )
        self.admin = Administration(self.session, self.profile)
        self.bundles = Bundles(self.session, self.profile.credentials)
        for warning in list_expiry_warnings(self.profile.credentials, USER_REMEDY):
            logger.warning("warning: %s", warning)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.session.close()

    def get_status(self) -> api.ClusterStatus:
        """`leader` is None only if no coordinator that answers has a quorum."""
        status = self.session.call(routes.GET_STATUS)
        if status.leader is None:
            with contextlib.suppress(LomaraError):
                # This makes the session prefer a coordinator with a quorum.
                path = routes.GET_READINESS.path
                self.session.send("GET", path, lambda reply: reply.read(), should_retry=False)
                return self.session.call(routes.GET_STATUS)
        return status

    def list_sites(self) -> list[api.SiteStatus]:
        return self.session.call(routes.LIST_SITES).sites

    def list_datasets(self, tenant: str | None = None) -> list[statistics_api.DatasetOffer]:
        """List what each site offers to `tenant`, by default to a member's own."""
        return self.session.call(routes.LIST_DATASETS, statistics_api.DatasetQuery(tenant)).offers

    def list_gateways(self) -> list[GatewayStatus]:
        return self.session.call(routes.LIST_GATEWAYS).gateways

    def list_tenants(self) -> list[usage_api.TenantStatus]:
        return self.session.call(routes.LIST_TENANTS).tenants

    def get_usage(
        self,
        month: str | None = None,
        last_month: str | None = None,
        group_by: str | Sequence[str] = ("tenant", "task", "site"),
    ) -> usage_api.UsageReport:
        """Get device time and bytes from `month` to `last_month`, each YYYY-MM in UTC.

        The default is the current month. `group_by` has any of month, tenant, task and site.
        """
        dimensions = group_by if isinstance(group_by, str) else ",".join(group_by)
        query = usage_api.UsageQuery(month, last_month, dimensions)
        return self.session.call(routes.GET_USAGE, query)

    def get_site(self, name: str | None = None) -> Site:
        """Return the controls of a site, by default the site administrator's own."""
        return Site(self.session, self.profile.credentials.select_scope("site_admin", name, "site"))

    def submit_task(
        self, spec: SpecSource, model: "ModelSource | None" = None
    ) -> api.SubmitResponse:
        """Submit a spec, or a task file, with `model` as version 0.

        Submitting the same spec and model again succeeds and changes nothing.
        """
        # NumPy is imported on demand, so that the commands without tensors start quickly.
        from lomara.client.models import encode_initial_model

        spec = load_spec(spec)
        content = encode_initial_model(spec, model)
        route = routes.SUBMIT_TASK
        spec_line = msgspec.json.encode(convert_to_table(spec)) + b"\n"
        body: list[bytes | memoryview] = [spec_line, content]
        return self.session.send(
            route.method,
            route.path,
            lambda reply: decode_reply(reply, route),
            body,
            is_transfer=True,
        )

    def submit_tasks(
        self, submissions: Iterable[tuple[SpecSource, "ModelSource"]]
    ) -> list[api.SubmitResponse]:
        """Submit (spec, model) pairs. The members of a merge family start training together."""
        from lomara.client.models import encode_model
        from lomara.protocol.tensors.description import check_family_patterns

        # A malformed model is refused before any member of its family waits for it.
        pairs = []
        for source, model in submissions:
            content = encode_model(model)
            if not isinstance(submissions, Sequence):  # A generator may reuse its buffer or file.
                content = memoryview(bytes(content))
            pairs.append((load_spec(source), content))
        family_sizes = Counter(spec.merge_family for spec, _ in pairs)
        for family, size in family_sizes.items():
            if family and size > 1:
                check_family_patterns([x for x in pairs if x[0].merge_family == family])
        responses = []
        for spec, content in pairs:
            family_size = family_sizes[spec.merge_family]
            if spec.merge_family and spec.merge_size < family_size:
                spec = msgspec.structs.replace(spec, merge_size=family_size)
            responses.append(self.submit_task(spec, content))
        return responses

    def list_tasks(self) -> list[api.TaskSummary]:
        return self.session.call(routes.LIST_TASKS).tasks

    def get_task(self, task: str) -> api.TaskDetail:
        return self.session.call(routes.GET_TASK, task=task)

    def _get_root_task(self, task: str) -> api.TaskDetail:
        """Like get_task, but it needs no other cell, whose leases and updates it omits."""
        return self.session.call(routes.GET_TASK, api.TaskQuery(root_only=True), task=task)

    def update_task(
        self,
        task: str,
        changes: Mapping[str, object] | SpecSource,
        from_version: int | None = None,
    ) -> api.UpdateResponse:
        """Change a task from a version on, by default from the first one that is not sealed.

        `changes` is a whole spec or task file, or a mapping with the keys to change, in which
        tables are patched by key and None restores a default. A larger max_versions extends a
        finished task.
        """
        warnings = []
        if isinstance(changes, Mapping):
            patch = convert_changes(changes)
        else:
            spec, detail = load_spec(changes), self.get_task(task)
            if spec.weight == 1 != detail.weight:  # Any other difference is refused.
                warnings.append(
                    f"the weight stays {detail.weight:g}; only `lomara weight task` changes it"
                )
            if not (patch := compare_specs(detail, spec, from_version)):
                number = from_version or detail.latest.number + 1 + detail.open_round.merging
                warnings = warnings or ["the task already has this spec"]
                return api.UpdateResponse(task, number, warnings)
        request = api.UpdateRequest(patch, from_version)
        response = self.session.call(routes.UPDATE_TASK, request, task=task)
        return msgspec.structs.replace(response, warnings=[*response.warnings, *warnings])

    def fork_task(
        self,
        task: str,
        name: str,
        changes: Mapping[str, object] | None = None,
        *,
        version: VersionSelector = "latest",
        reset_optimizer: bool = False,
    ) -> api.SubmitResponse:
        """Start task `name` from a retained version and its optimizer state, as its version 0.

        It has the spec of `task` with `changes`, as in update_task, and shares its privacy budget.
        """
        request = ForkRequest(name, version, convert_changes(changes or {}), reset_optimizer)
        return self.session.call(routes.FORK_TASK, request, task=task)

    def compare_tasks(
        self,
        tasks: str | Sequence[str],
        metric: str | None = None,
        *,
        mode: Literal["min", "max"] | None = None,
        version: Literal["best", "latest"] = "best",
    ) -> Comparison:
        """Rank tasks, given by name or fnmatch pattern. The default metric is their best_metric."""
        return compare_tasks(
            self, [tasks] if isinstance(tasks, str) else tasks, metric, mode, version
        )

    def list_site_metrics(self, task: str, version: int | None = None) -> list[api.SiteMetrics]:
        """List each site's latest metrics, or with its evaluation of a retained `version`."""
        query = api.SiteMetricsQuery(version)
        return self.session.call(routes.LIST_SITE_METRICS, query, task=task).sites

    def pause_task(self, task: str) -> None:
        self.session.call(routes.PAUSE_TASK, task=task)

    def resume_task(self, task: str) -> None:
        self.session.call(routes.RESUME_TASK, task=task)

    def preview_recovery(self, task: str) -> TaskRecovery:
        """List what recover_task would discard now."""
        return self.session.call(routes.PREVIEW_RECOVERY, task=task)

    def recover_task(self, task: str, *, accept_data_loss: bool = False) -> TaskRecovery:
        """Continue a task from its latest readable model, without the blobs that are unreadable.

        That needs accept_data_loss=True, because a stopped node may still hold them.
        """
        return self.session.call(routes.RECOVER_TASK, RecoveryRequest(accept_data_loss), task=task)

    def cancel_task(self, task: str) -> None:
        self.session.call(routes.CANCEL_TASK, task=task)

    def delete_task(self, task: str) -> None:
        """Delete a cancelled or finished task with its versions and pending updates."""
        self.session.call(routes.DELETE_TASK, task=task)

    def list_pending_leases(self, task: str) -> api.PendingLeases:
        """List the acknowledged updates that are in no version yet."""
        return self.session.call(routes.LIST_PENDING_LEASES, task=task)

    def list_families(self) -> list[api.FamilyStatus]:
        return self.session.call(routes.LIST_FAMILIES).families

    def split_family(self, family: str, groups: Sequence[Sequence[str]]) -> None:
        """Partition the tasks of one merged job into `groups`."""
        request = api.SplitRequest([list(group) for group in groups])
        self.session.call(routes.SPLIT_FAMILY, request, family=family)

    def get_version(self, task: str, version: VersionSelector = "latest") -> api.VersionInfo:
        """Get a version's digest and metrics. "latest" is a linearizable read."""
        return self.session.call(routes.GET_VERSION, task=task, version=version)

    def list_versions(self, task: str, since: int = -1) -> list[api.VersionInfo]:
        """List the recorded versions with a number above `since`, in increasing order."""
        versions: list[api.VersionInfo] = []
        while True:
            query = api.VersionQuery(since=versions[-1].number if versions else since)
            page = self.session.call(routes.LIST_VERSIONS, query, task=task).versions
            versions += page
            if len(page) < query.limit:
                return versions

    def get_arrays(
        self,
        task: str,
        version: VersionSelector = "latest",
        *,
        by_site: bool = True,
        on_warning: Callable[[str], None] = logger.warning,
    ) -> "PooledArrays":
        """Get the sums of a retained version's arrays. on_warning is told which boxes they lack."""
        from lomara.client.arrays import PooledArrays

        query = statistics_api.ArrayQuery(by_site)
        arrays = PooledArrays(
            self.session.call(routes.GET_ARRAYS, query, task=task, version=version)
        )
        for warning in arrays.list_warnings():
            on_warning(warning)
        return arrays

    def wait_for_task(
        self,
        task: str,
        *,
        timeout_seconds: float | None = None,
        poll_seconds: float = 0.25,
        on_warning: Callable[[str], None] = logger.warning,
    ) -> api.TaskDetail:
        """Like watch_task, but also wait for a finished task's last evaluations."""
        deadline = time.monotonic() + (math.inf if timeout_seconds is None else timeout_seconds)
        since = self.get_version(task).number
        for _ in self.watch_task(
            task,
            since,
            timeout_seconds=timeout_seconds,
            poll_seconds=poll_seconds,
            on_warning=on_warning,
        ):
            pass
        while (detail := self.get_task(task)).status == "finished" and detail.is_evaluating:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"task {task!r} still lacks evaluations after {timeout_seconds=}; its panel "
                    f"is {detail.panel_site_counts}, and its errors are {detail.error_counts}"
                )
            time.sleep(poll_seconds)
        for warning in detail.list_ranking_warnings():
            on_warning(f"{task}: {warning}")
        return detail

    def list_recent_versions(self, since_time: float | None = None) -> api.VersionList:
        """List each task's latest version, and those published since a cluster time."""
        return self.session.call(routes.LIST_RECENT_VERSIONS, api.RecentVersionQuery(since_time))

    def get_manifest(self, task: str, version: VersionSelector = "latest") -> api.Manifest:
        return self.session.call(routes.GET_MANIFEST, task=task, version=version)

    def pin_version(
        self, task: str, version: VersionSelector = "latest", *, pinned: bool = True
    ) -> api.VersionInfo:
        """Keep a version beyond retain_versions. With pinned=False, an old one is deleted."""
        request = api.PinRequest(pinned)
        return self.session.call(routes.PIN_VERSION, request, task=task, version=version)

    def export_tensorboard(self, task: str, directory: str | os.PathLike[str]) -> Path:
        """Write the task's metrics as the run directory/task, and return that path."""
        from lomara.client.tensorboard import write_events

        run_directory = expand_path(directory) / task
        task_id, versions = self._get_root_task(task).id, self.list_versions(task)
        _check_same_task(self._get_root_task(task), task_id)
        write_events(run_directory, task_id, versions, self._create_time_converter())
        return run_directory

    def export_mlflow(
        self, task: str, tracking_uri: str | None = None, experiment: str | None = None
    ) -> str:
        """Write the task's spec and metrics as an MLflow run, and return the run's ID.

        The defaults are MLflow's own tracking URI, and an experiment named after the tenant.
        """
        from lomara.client.mlflow import write_run

        detail, versions = self._get_root_task(task), self.list_versions(task)
        _check_same_task(self._get_root_task(task), detail.id)
        experiment = experiment or detail.tenant
        return write_run(tracking_uri, experiment, detail, versions, self._create_time_converter())

    def _create_time_converter(self) -> Callable[[api.VersionInfo], float]:
        """Return a function from a version to the Unix time of its publication."""
        status, now = self.get_status(), time.time()
        clock = ClusterClock(status.time_scale)
        # The estimate for a version without that record ignores the cluster's outages since then.
        return lambda version: (
            version.publish_wall_time
            or (now - clock.to_real_seconds(status.cluster_time - version.publish_time))
        )

    def watch_task(
        self,
        task: str,
        since: int = 0,
        *,
        timeout_seconds: float | None = None,
        poll_seconds: float = 0.25,
        on_warning: Callable[[str], None] = logger.warning,
    ) -> Iterator[api.VersionInfo]:
        """Yield each version above `since` once, in order, until the task has ended.

        on_warning is told once of each rejected box, each type of failed lease, and each round that
        is overdue with no lease running, and of versions whose records were dropped. Raises
        TimeoutError if the task has not ended after timeout_seconds.
        """
        start_time = time.monotonic()
        reported_keys: set[str | int] = set()
        task_id = self._get_root_task(task).id
        while True:
            detail = self.get_task(task)
            _check_same_task(detail, task_id)
            if detail.latest.number > since:
                versions = self.list_versions(task, since)
                _check_same_task(self._get_root_task(task), task_id)
                for version in versions:
                    if version.number > since + 1:
                        on_warning(
                            f"{task}: the cluster no longer has the records of versions "
                            f"{since + 1} to {version.number - 1}"
                        )
                    since = version.number
                    yield version
            if _has_ended(detail):
                return
            for key, warning in _list_warnings(detail):
                if key not in reported_keys:
                    reported_keys.add(key)
                    on_warning(f"{task}: {warning}")
            if timeout_seconds is not None and time.monotonic() - start_time > timeout_seconds:
                reason = detail.share.reason or f"{detail.running_count} leases are running"
                raise TimeoutError(
                    f"task {task!r} is at version {since} after {timeout_seconds=}: {reason}"
                )
            time.sleep(poll_seconds)

    def pull_model(self, task: str, version: VersionSelector = "latest") -> "Model":
        """Download a retained version and check its digest."""
        if version == "best":
            _warn_about_best_version(task, self._get_root_task(task))
        route = routes.PULL_MODEL
        path = route.format_path(task=task, version=version)
        return self.session.send(
            route.method, path, lambda reply: _read_model(task, reply), is_transfer=True
        )


def _check_same_task(detail: api.TaskDetail, task_id: str) -> None:
    # A coordinator that is not upgraded yet reports no ID.
    if task_id and detail.id not in (task_id, ""):
        raise LomaraError("not_found", f"task {detail.name!r} was deleted, and its name was reused")


def _warn_about_best_version(task: str, detail: api.TaskDetail) -> None:
    if numbers := detail.undecided_versions:
        logger.warning(
            "warning: %s: versions %s may be better, and still lack evaluations", task, numbers
        )
    for warning in detail.list_ranking_warnings():
        logger.warning("warning: %s: %s", task, warning)


def _list_warnings(detail: api.TaskDetail) -> Iterator[tuple[str | int, str]]:
    """Yield (key, text). The key is a box, an error type, or the version before the round."""
    for item in detail.rejected_boxes:
        cause = describe_excess(item.norm, item.limit, item.key)
        yield f"box {item.box}", f"box {item.box} at site {item.site} was rejected: {cause}"
    for error_type, count in detail.error_counts.items():
        if error_type == "revoked" and count <= detail.acknowledged_count:
            continue  # Every round makes some leases stale.
        source = detail.last_errors.get(error_type)
        cause = f", the last on box {source.box} at site {source.site}" if source else ""
        if error_type == "invalid":
            cause = f": {detail.last_rejection}"
        if advice := detail.error_advice.get(error_type):
            cause += f": {advice}"
        yield error_type, f"{count} of its leases ended with {error_type}{cause}"
    open_round, spec = detail.open_round, detail.spec
    min_box_count = max(spec.min_updates, open_round.min_box_count)
    if (
        detail.cluster_time - open_round.open_time > spec.round_seconds
        and (open_round.box_count < min_box_count or open_round.missing_site_count)
        and detail.running_count == 0
    ):
        progress = f"{open_round.box_count} of min_updates={min_box_count} boxes"
        if missing_count := open_round.missing_site_count:
            progress += f" and {spec.min_sites - missing_count} of min_sites={spec.min_sites} sites"
        if spec.max_versions == 0:
            progress = (
                f"{detail.latest.evaluation_count} of {spec.evaluation_box_count} evaluations"
            )
        reason = detail.share.reason or f"the task is {detail.status}"
        yield detail.latest.number, f"the round is overdue with {progress}: {reason}"


def _has_ended(detail: api.TaskDetail) -> bool:
    """Return whether no further version can be published."""
    if detail.status == "finished":
        return True
    # A cancelled task still publishes its uploaded updates if they meet the minimum.
    open_round, spec = detail.open_round, detail.spec
    max_box_count = open_round.box_count + open_round.open_update_count
    last_versions = (
        spec.max_versions,
        detail.stop_version,
        detail.privacy and detail.privacy.last_version,
    )
    return (
        detail.status == "cancelled"
        and detail.running_count == 0
        and not open_round.merging
        and (
            max_box_count < max(spec.min_updates, open_round.min_box_count)
            or open_round.open_update_count < open_round.missing_site_count
            or detail.latest.number in last_versions
        )
    )


def _read_model(task: str, response: Response) -> "Model":
    from lomara.client.models import Model
    from lomara.protocol.tensors import compute_digest

    content = bytearray()
    for chunk in response.stream(_DOWNLOAD_CHUNK_BYTES):
        content += chunk
    digest, expected_digest = compute_digest(content), response.headers[api.DIGEST_HEADER]
    if digest != expected_digest:
        raise LomaraError("corrupt", f"the model has digest {digest}; expected {expected_digest}")
    return Model(task, int(response.headers[api.VERSION_HEADER]), digest, memoryview(content))
