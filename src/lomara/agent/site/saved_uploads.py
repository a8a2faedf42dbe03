"""What a restarted agent needs to resume an upload: its grant, its header and its worker."""

import logging
import time
from collections.abc import Callable

import msgspec

from lomara.agent.site.policy import Policy
from lomara.agent.site.storage import LeaseFiles
from lomara.agent.training.messages import UPDATE_FILE_NAME
from lomara.agent.work import (
    RestoredUpload,
    ScalarsByTask,
    Update,
    WorkError,
    WorkLimit,
    WorkResult,
)
from lomara.protocol.box import Grant
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import MemberSampleCounts, SampleCount
from lomara.runtime.files import map_file

logger = logging.getLogger(__name__)

_SENT_FILE_NAME = "sent"
_SENT_INLINE_FILE_NAME = "sent-inline"


class _SavedUpload(msgspec.Struct):
    grant: Grant
    rules_digest: str  # Of the policy under which it was trained.
    address: str  # The last worker that was sent any of its bytes, or else the grant's.
    start_wall_time: float
    deadline_wall_time: float
    digest: str
    sample_count: SampleCount
    scalars: ScalarsByTask
    affinity: list[list[float]] | None
    member_sample_counts: MemberSampleCounts | None
    member_error_type: str | None
    work_fraction: float | None = None
    is_work_fixed: bool = False
    is_dithered: bool = False


class _UploadFiles:
    """The UploadRecord of a real box."""

    def __init__(self, files: LeaseFiles, saved: _SavedUpload) -> None:
        self._files = files
        self._saved = saved

    def save_address(self, address: str) -> None:
        if address != self._saved.address:
            try:
                self._files.save_record(msgspec.structs.replace(self._saved, address=address))
            except OSError as error:
                raise WorkError("disk") from error  # The transfer would repeat an OSError.
            self._saved.address = address

    def mark_sent(self, is_inline: bool) -> None:
        name = _SENT_INLINE_FILE_NAME if is_inline else _SENT_FILE_NAME
        try:
            (self._files.directory / name).touch()
        except OSError as error:  # A restarted agent then learns it from the cluster.
            logger.warning("cannot mark an update as sent: %s", error)


class _RestoredWork:
    """The Work of a lease whose training an earlier process has finished."""

    def __init__(self, files: LeaseFiles, result: WorkResult) -> None:
        self._files = files
        self._result = result

    def consume_model(self, part: memoryview) -> None:
        raise AssertionError("a restored lease downloads nothing")

    async def compute_result(self) -> WorkResult:
        return self._result

    def set_suspended(self, is_suspended: bool) -> None:
        pass

    def set_limit(self, limit: WorkLimit) -> None:
        pass

    def close(self, is_acknowledged: bool) -> None:
        self._files.close(is_acknowledged)


def save_upload(
    files: LeaseFiles, grant: Grant, policy: Policy, result: WorkResult, deadline: float
) -> None:
    """Call before the first byte is sent. `deadline` is a time.monotonic() value."""
    update, now = result.update, time.time()
    assert update is not None
    if grant.privacy is not None:  # The trainer's file is deleted, and only this may be sent.
        with (files.directory / UPDATE_FILE_NAME).open("xb") as file:
            file.writelines(update.body)
    saved = _SavedUpload(
        grant,
        policy.compute_rules_digest(grant),
        grant.bulk_address,
        now,
        now + deadline - time.monotonic(),
        update.digest,
        update.sample_count,
        update.scalars,
        update.affinity,
        update.member_sample_counts,
        result.member_error_type,
        update.work_fraction,
        update.is_work_fixed,
        update.is_dithered,
    )
    files.mark_upload_start(saved)
    update.record = _UploadFiles(files, saved)


def load_upload(files: LeaseFiles, get_policy: Callable[[], Policy]) -> RestoredUpload | None:
    """Return None if an earlier release wrote the record, or a power loss damaged the update."""
    try:
        if (saved := files.load_upload(_SavedUpload)) is None:
            return None
        content = memoryview(map_file(files.directory / UPDATE_FILE_NAME))
        if compute_digest(content) != saved.digest:
            raise ValueError(f"it does not have the digest {saved.digest}")
    except (OSError, ValueError, msgspec.MsgspecError) as error:
        logger.warning("cannot resume an upload: %s", error, extra={"lease": files.lease})
        return None
    update = Update([content], saved.digest, saved.sample_count, saved.scalars, saved.affinity)
    update.member_sample_counts = saved.member_sample_counts
    update.work_fraction, update.is_work_fixed = saved.work_fraction, saved.is_work_fixed
    update.is_dithered = saved.is_dithered
    update.record = _UploadFiles(files, saved)
    is_sent_inline = (files.directory / _SENT_INLINE_FILE_NAME).exists()
    return RestoredUpload(
        saved.grant,
        _RestoredWork(files, WorkResult(update, member_error_type=saved.member_error_type)),
        saved.address,
        saved.start_wall_time,
        saved.deadline_wall_time,
        is_sent=is_sent_inline or (files.directory / _SENT_FILE_NAME).exists(),
        is_sent_inline=is_sent_inline,
        is_allowed=lambda: get_policy().compute_rules_digest(saved.grant) == saved.rules_digest,
    )
