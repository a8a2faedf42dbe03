"""A real box's side of the protocol client: policy checks, trainers and the egress log."""

import logging
import shutil

import msgspec

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.site.availability import Availability
from lomara.agent.site.devices import DeviceAllocator
from lomara.agent.site.egress import EgressLog
from lomara.agent.site.frozen import FrozenFiles, get_frozen_path
from lomara.agent.site.policy import TIMINGS_SCALAR, Policy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.programs import Programs
from lomara.agent.site.saved_uploads import load_upload
from lomara.agent.site.storage import StateDirectory
from lomara.agent.site.work import TaskHistory, TrainerWork
from lomara.agent.sum_ledger import SumLedger
from lomara.agent.work import BoxHost, FrozenTransfer, Outcome, Update, VersionCache, Work
from lomara.protocol.box import Capacity, Grant, Receipt, Rejection, Slices
from lomara.protocol.uplink import divide_uplink
from lomara.protocol.values import BundleDigest, Name

logger = logging.getLogger(__name__)

# A lease stores its model, its update and a float32 residual.
_DISK_BYTES_PER_MODEL_BYTE = 4


class SiteHost(BoxHost):
    def __init__(self, policy: Policy, state: StateDirectory, egress_log: EgressLog) -> None:
        self.state = state
        self.egress_log = egress_log
        self.sum_ledger = SumLedger(state.sum_ledger_path)
        self.policy_error: str | None = None  # Why the policy file cannot be applied now.
        self._pool = TrainerPool(state.log_directory)
        self._devices = DeviceAllocator()
        self._works: dict[str, TrainerWork] = {}  # By lease ID.
        self._programs = Programs(state)
        self._frozen_files = FrozenFiles(state.cache)
        self.availability = Availability(self._pool, self._programs)
        self._task_histories: dict[tuple[str, ...], TaskHistory] = {}
        self._slices: dict[str, tuple[Grant, float]] = {}  # Each lease's present Mbps, by its ID.
        self.apply_policy(policy)

    def apply_policy(self, policy: Policy) -> None:
        self.policy = policy
        self.reports_timings = TIMINGS_SCALAR in policy.scalars
        self.state.cache.limit_bytes = policy.cache_mb * 1_000_000
        self.state.cache.evict_files()
        self._pool.set_capacity(policy.get_capacity())
        self._pool.discard_undeclared_device_users(policy.capacity.list_gpus())
        self.availability.apply_policy(policy)

    def sees_undeclared_gpu(self, grant: Grant) -> bool:
        return self._devices.sees_other_devices(grant.lease, self.policy.capacity.list_gpus())

    def get_capacity(self) -> Capacity:
        """Return the part of the policy's offer that works now."""
        capacity = self.policy.get_capacity()
        return msgspec.structs.replace(
            capacity,
            bundles=capacity.bundles if self.availability.can_run_bundles else (),
            datasets=() if self.policy_error else self.availability.list_names("datasets"),
            trainers=self.availability.list_names("trainers"),
        )

    async def close(self) -> None:
        self._programs.bundle_cache.close()
        await self._frozen_files.close()
        await self.availability.close()
        await self._pool.close()

    def create_box(self, name: str, site: str, connector: Connector) -> Box:
        """Return the protocol client, which inherits the unanswered updates on disk."""
        box = Box(name, site, self.get_capacity(), self, connector)
        cache = self._programs.bundle_cache
        cache.download = lambda path: connector.download(path, box.downlink, box.clock)
        box.require_gateway(self.policy.require_gateway)
        for files in self.state.recover_leases(name):
            if upload := load_upload(files, lambda: self.policy):
                box.restore_upload(upload)
            else:
                box.restore_update(files.lease, files.close)
        return box

    def find_refusal(self, grant: Grant) -> str | None:
        try:
            msgspec.convert([member.task for member in grant.members], list[Name])
            msgspec.convert(grant.bundle, BundleDigest | None)
        except msgspec.ValidationError:
            return "name"  # Task names and digests become paths.
        if grant.bundle is not None and not (
            self.availability.can_run_bundles and self.policy.is_bundle_allowed(grant.bundle)
        ):
            return "bundle"
        required_bytes = _DISK_BYTES_PER_MODEL_BYTE * grant.model_size
        frozen_path = get_frozen_path(self.state.cache, grant)
        if grant.frozen and frozen_path and not frozen_path.exists():
            required_bytes += grant.frozen.size
        if shutil.disk_usage(self.state.path).free >= required_bytes:
            return None
        self.state.cache.evict_files(min_free_bytes=required_bytes)
        return "disk" if shutil.disk_usage(self.state.path).free < required_bytes else None

    def measure_memory_bytes(self) -> int:
        return self._pool.measure_memory_bytes()

    def create_work(self, grant: Grant) -> Work:
        key = (grant.trainer, *grant.task_ids, *(member.task for member in grant.members))
        history = self._task_histories.setdefault(key, TaskHistory())
        work = self._works[grant.lease] = TrainerWork(
            grant,
            lambda: self.policy,
            self.state,
            self._pool,
            self._devices,
            self._programs,
            history,
            self.clock,
            self._get_upload_mbps,
        )
        return work

    def open_version_cache(self, grant: Grant, work: Work) -> VersionCache:
        assert isinstance(work, TrainerWork)
        return work.version_cache

    async def fetch_frozen_tensors(self, grant: Grant, transfer: FrozenTransfer) -> None:
        path = get_frozen_path(self.state.cache, grant)
        assert path is not None and grant.frozen is not None
        await self._frozen_files.fetch_file(path, grant.frozen, transfer)

    def _get_upload_mbps(self, grant: Grant) -> float:
        """Return the lease's rate if all of the box's running leases upload at once."""
        slice_mbps = self._slices[grant.lease][1] or grant.uplink_mbps
        if not self.policy.capacity.borrow_uplink:
            return slice_mbps
        others = [item for lease_id, item in self._slices.items() if lease_id != grant.lease]
        grants, slices = zip((grant, slice_mbps), *others, strict=True)
        is_fixed = [item.is_uplink_fixed for item in grants]
        return divide_uplink(self.policy.capacity.uplink_mbps, slices, is_fixed)[0]

    def record_refusal(self, grant: Grant, reason: str) -> None:
        logger.warning("lease refused", extra={"lease": grant.lease, "reason": reason})

    def record_lease_start(self, grant: Grant) -> None:
        self._slices[grant.lease] = (grant, grant.uplink_mbps)
        tasks = [member.task for member in grant.members]
        logger.info("lease started", extra={"lease": grant.lease, "tasks": tasks})

    def record_slices(self, slices: Slices) -> None:
        for lease_id, uplink_mbps in slices.items():
            self._slices[lease_id] = (self._slices[lease_id][0], uplink_mbps)
            message = "lease has a new slice" if uplink_mbps else "lease suspended"
            logger.info(message, extra={"lease": lease_id, "uplink_mbps": uplink_mbps})

    def record_upload_start(self, grant: Grant, update: Update) -> None:
        self.egress_log.record(
            "update",
            lease=grant.lease,
            tenants=grant.tenants,
            tasks=[member.task for member in grant.members],
            base_versions=grant.base_versions,
            dataset=grant.dataset,
            trainer=None if grant.bundle else grant.trainer,
            bundle=grant.bundle,
            task_ids=grant.task_ids,
            configs=grant.configs,
            size=update.size,
            digest=update.digest,
            sample_count=update.sample_count,
            member_sample_counts=update.member_sample_counts,
            work_fraction=update.work_fraction,
            scalars=update.scalars,
            affinity=update.affinity,
        )

    def record_resend_start(self, grant: Grant, update: Update) -> None:
        self.record_upload_start(grant, update)

    def record_lease_end(self, grant: Grant, outcome: Outcome, error_type: str | None) -> None:
        del self._slices[grant.lease]
        work = self._works.pop(grant.lease, None)
        if work and work.log and (error_type or outcome in ("failed", "expired")):
            work.log.save_failure(grant, error_type or outcome)
        fields = {"lease": grant.lease, "outcome": outcome, "error_type": error_type}
        logger.info("lease ended", extra=fields)

    def record_answer(self, answer: Receipt | Rejection) -> None:
        if isinstance(answer, Receipt):
            logger.info("update acknowledged", extra={"lease": answer.lease})
        else:
            fields = {"lease": answer.lease, "code": answer.code}
            logger.warning("update rejected: %s", answer.message, extra=fields)

    def record_message(self, encoded_message: bytes) -> None:
        self.egress_log.record("control", content=msgspec.Raw(encoded_message))
