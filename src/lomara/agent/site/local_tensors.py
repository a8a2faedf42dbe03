"""A box's own values of each task's `local_tensors`, and the rules for giving them to another task.

The agent keeps the files, and records their origin in their metadata, so no trainer can change it.
"""

import logging
import shutil
from pathlib import Path
from typing import Literal

import msgspec

from lomara.agent.site.policy import Policy, encode_settings
from lomara.agent.site.storage import LeaseFiles
from lomara.agent.training.messages import LOCAL_INPUT_FILE_NAME, LOCAL_OUTPUT_FILE_NAME
from lomara.agent.work import WorkError
from lomara.protocol.box import Grant
from lomara.protocol.error_advice import (
    LOCAL_TENSORS_CORRUPT_ERROR,
    LOCAL_TENSORS_FORBIDDEN_ERROR,
    NO_LOCAL_TENSORS_ERROR,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import BUNDLE_PREFIX
from lomara.protocol.tensors import compute_digest, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.values import Name
from lomara.runtime.files import map_file, write_file_atomically

logger = logging.getLogger(__name__)

_ORIGIN_KEY = "lomara_origin"


class _Origin(msgspec.Struct):
    trainer: str  # As in a Grant.
    dataset_digest: str  # Of the dataset's path and options.
    is_private: bool
    format_version: Literal[1] = 1
    digest: str | None = None  # Of the file without its metadata. Release 0.5.0 records none.


class LocalTensorFiles:
    """The files of one lease whose grant has `local`. Every method reads or writes the disk."""

    def __init__(self, files: LeaseFiles, grant: Grant, policy: Policy) -> None:
        self._files, self._grant, self._policy = files, grant, policy
        self._source: _Origin | None = None  # Of the other task's values that the lease has.
        self._path = self._get_path(grant.members[0].task, "".join(grant.task_ids))
        settings = encode_settings(policy.datasets[grant.dataset]).encode()
        self._origin = _Origin(grant.trainer, compute_digest(settings), grant.privacy is not None)

    def _get_path(self, task: str, task_id: str) -> Path:
        """Only a lease of the same tenant and dataset finds the file."""
        key = msgspec.json.encode((self._grant.tenants, self._grant.dataset, task_id))
        name = f"{msgspec.convert(task, Name)}@{compute_digest(key)}.safetensors"
        return self._files.local_tensor_directory / name

    def prepare_input(self) -> None:
        """Give the lease the task's values, or until its first receipt its nearest source's."""
        local = self._grant.local
        assert local is not None
        paths = (self._path, *(self._get_path(*source) for source in local.sources))
        if (path := next(filter(Path.exists, paths), None)) is None:
            if local.requires_source:
                raise WorkError(NO_LOCAL_TENSORS_ERROR)
            return
        origin = _read_origin(path)
        if origin.is_private and not self._origin.is_private:
            raise WorkError(LOCAL_TENSORS_FORBIDDEN_ERROR)
        self._source = None if path == self._path else origin
        self.check_source(self._policy)
        shutil.copyfile(path, self._files.directory / LOCAL_INPUT_FILE_NAME)

    def check_source(self, policy: Policy) -> None:
        """`policy` must still allow the code and the data from which the values came."""
        if (source := self._source) is None:
            return
        is_code_allowed = source.trainer in policy.trainers
        if source.trainer.startswith(BUNDLE_PREFIX):
            is_code_allowed = policy.is_bundle_allowed(source.trainer.removeprefix(BUNDLE_PREFIX))
        if not is_code_allowed or source.dataset_digest != self._origin.dataset_digest:
            raise WorkError(LOCAL_TENSORS_FORBIDDEN_ERROR)

    def stage_output(self) -> None:
        """Call once the lease's update has passed the box's checks."""
        try:
            tensors = view_tensors(map_file(self._files.directory / LOCAL_OUTPUT_FILE_NAME))
        except (FileNotFoundError, LomaraError) as error:
            raise WorkError("invalid_tensors") from error
        self._origin.digest = compute_digest(serialize_tensors(tensors))
        metadata = {_ORIGIN_KEY: msgspec.json.encode(self._origin).decode()}
        self._files.staging_directory.mkdir(mode=0o700)
        path = self._files.staging_directory / self._path.name
        write_file_atomically(path, serialize_tensors(tensors, metadata), 0o600)


def _read_origin(path: Path) -> _Origin:
    """A damaged file is kept, because its values exist nowhere else."""
    try:
        content = map_file(path)
        origin = msgspec.json.decode(parse_layout(content).metadata[_ORIGIN_KEY], type=_Origin)
        if origin.digest not in (None, compute_digest(serialize_tensors(view_tensors(content)))):
            raise ValueError(f"its tensors do not have the digest {origin.digest}")
    except (LomaraError, KeyError, ValueError, msgspec.DecodeError) as error:
        logger.error("%s is damaged (%r); restore it, or delete it to start anew", path, error)
        raise WorkError(LOCAL_TENSORS_CORRUPT_ERROR) from error
    return origin
