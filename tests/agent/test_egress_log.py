"""The egress log of a process that starts on a full disk, or with an unusable path."""

import contextlib
import errno
import json
from unittest import mock

import pytest

from lomara.agent.site import egress
from lomara.protocol.errors import LomaraError


def test_log_with_an_incomplete_line_opens_on_a_full_disk(tmp_path):
    path = tmp_path / "egress.jsonl"
    path.write_text('{"time":')
    error = OSError(errno.ENOSPC, "No space left on device")

    @contextlib.contextmanager
    def open_on_full_disk(*arguments):
        with open(*arguments) as file:
            yield mock.Mock(wraps=file, write=mock.Mock(side_effect=error))

    with mock.patch.object(egress, "open", open_on_full_disk, create=True):
        log = egress.EgressLog(path)
        with pytest.raises(LomaraError, match="No space left"):
            log.record("control")
    with contextlib.closing(log):
        log.record("update")

    _, line = path.read_text().splitlines()
    assert json.loads(line)["message"] == "update"


def test_log_that_cannot_be_opened_names_the_cause(tmp_path):
    (path := tmp_path / "egress.jsonl").mkdir()

    with pytest.raises(LomaraError, match=r"egress\.jsonl: Is a directory"):
        egress.EgressLog(path)
