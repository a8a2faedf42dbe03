"""What each box will download for a job's next lease, given what it has cached."""

from itertools import accumulate

from lomara.core.jobs.demand import get_latest_version
from lomara.core.state import ClusterState, Job, Lease
from lomara.protocol.box import Release
from lomara.protocol.patches import has_patches
from lomara.scheduling.requirements import MEGABITS_PER_BYTE

_NO_VERSION = -1  # A keyframe's patch leads from it to version 0.


class DownloadEstimates:
    """A box counts as holding a version only after a lease that was served from its cache.

    So a box whose cache is absent or too small always gets the time for the whole model.
    """

    def __init__(self, job: Job) -> None:
        self.held_versions: dict[str, int] = {}  # By box name.
        self._model_megabits = job.download_bytes * MEGABITS_PER_BYTE
        self._frozen_megabits = job.frozen_bytes * MEGABITS_PER_BYTE
        # A lease plans at most this for them. Their download continues after it has ended.
        time_limit = (job.spec.max_staleness + 1) * job.spec.round_seconds
        self._max_frozen_seconds = max(0.0, time_limit - job.spec.train_seconds) / 4
        self._megabits_by_version: dict[int, float] = {}  # From each version to the latest.

    def estimate_seconds(self, box_name: str, downlink_mbps: float) -> float:
        first_megabits = self._megabits_by_version.get(_NO_VERSION, self._model_megabits)
        if (version := self.held_versions.get(box_name)) is not None:
            return self._megabits_by_version.get(version, first_megabits) / downlink_mbps
        seconds = first_megabits / downlink_mbps
        if self._frozen_megabits:
            seconds += min(self._frozen_megabits / downlink_mbps, self._max_frozen_seconds)
        return seconds

    def update_chain(self, state: ClusterState, job: Job) -> None:
        if not has_patches(job.spec.encoding):
            return
        latest = get_latest_version(state, job)
        is_current = job.patches and job.patches[-1].model_id == job.leased_model_id
        patches = reversed(job.patches) if is_current else ()
        sizes = (state.get_stored_blob(patch.blob_id).size for patch in patches)
        totals = accumulate(sizes, initial=0)
        self._megabits_by_version = {
            latest - count: size * MEGABITS_PER_BYTE for count, size in enumerate(totals)
        }

    def record_release(self, lease: Lease, release: Release) -> None:
        if release.download_bytes is None:
            return
        version = lease.base_versions[0]
        held_version = self.held_versions.get(lease.box)
        is_complete = release.outcome in ("uploaded", "evaluated")
        megabits = release.download_bytes * MEGABITS_PER_BYTE
        is_hit = not megabits
        if self._frozen_megabits:
            is_hit = megabits < self._model_megabits + self._frozen_megabits / 2
        # No patch leads from a version beyond the chain, or to an earlier one.
        is_miss_expected = (
            held_version is not None
            and not self._frozen_megabits
            and (held_version not in self._megabits_by_version or held_version > version)
        )
        if release.patch_count or (is_complete and (is_hit or is_miss_expected)):
            self.held_versions[lease.box] = max(version, held_version or 0)
        else:
            self.held_versions.pop(lease.box, None)
