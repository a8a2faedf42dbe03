"""Which leases find the files that a trainer left in its state directory."""

import os
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from lomara.agent.site.storage import StateDirectory
from lomara.protocol.tasks import Member

RECORD_WALL_TIME = 1000
EARLIER_ID, LATER_ID = "999000-a", "1001000-b"
RESTORED_HISTORY_ID = 10**6


def create_grant(tenants="ab", version=5, task_id=None, history_id=0, bundle=None):
    return SimpleNamespace(
        members=[Member("task")],
        tenants=list(tenants),
        base_versions=[version],
        task_ids=() if task_id is None else (task_id,),
        history_id=history_id,
        bundle=bundle,
        lease="box:1",
        dataset="data",
        encoding="native",
    )


@pytest.mark.parametrize(
    ("first_id", "later_leases", "expected_to_remain"),
    [
        (EARLIER_ID, [("a", 6, EARLIER_ID)], True),
        (EARLIER_ID, [("ab", 0, EARLIER_ID, RESTORED_HISTORY_ID)], True),
        (EARLIER_ID, [("ab", 5, LATER_ID)], False),
        (LATER_ID, [("ab", 9, EARLIER_ID, RESTORED_HISTORY_ID)], False),
        ("", [("ab", 0, "", RESTORED_HISTORY_ID)], True),
        ("", [("ab", 9, EARLIER_ID)], False),
        # One lease comes through a node that is not upgraded yet.
        (EARLIER_ID, [("ab", 6), ("ab", 7, EARLIER_ID)], True),
        (EARLIER_ID, [("ab", 6), ("ab", 7, LATER_ID)], False),
        # The record is from before an upgrade.
        (None, [("ab", 5, "")], True),
        (None, [("ab", 5, EARLIER_ID)], True),
        (None, [("ab", 0, "", RESTORED_HISTORY_ID)], True),
        (None, [("ab", 5, LATER_ID)], False),
        (None, [("ab", 0, "")], False),
        # The cluster has no task IDs.
        (None, [("a", 5), ("a", 6)], True),  # A split leaves tenant a's task on its own.
        (None, [("ab", 0)], False),
        (None, [("c", 9)], False),
        (None, [("a", 5), ("b", 9)], False),
    ],
)
def test_task_state_is_not_inherited_through_a_name(
    tmp_path, monkeypatch, first_id, later_leases, expected_to_remain
):
    monkeypatch.setattr(time, "time", lambda: RECORD_WALL_TIME)
    state = StateDirectory(tmp_path)
    [directory] = state.prepare_task_directories(create_grant(task_id=first_id))
    (directory / "checkpoint").touch()

    for fields in later_leases:
        [directory] = state.prepare_task_directories(create_grant(*fields))

    assert (directory / "checkpoint").exists() == expected_to_remain
    assert list(tmp_path.glob("tasks/*")) == [directory]


def test_emptied_directory_is_not_inherited(tmp_path):
    state = StateDirectory(tmp_path)
    [directory] = state.prepare_task_directories(create_grant("a", task_id=EARLIER_ID))
    for path in directory.iterdir():
        path.unlink()
    (directory / "checkpoint").touch()

    [directory] = state.prepare_task_directories(create_grant("b", task_id=LATER_ID))

    assert not (directory / "checkpoint").exists()


def test_running_lease_and_later_task_have_separate_directories(tmp_path):
    state = StateDirectory(tmp_path)
    grants = [create_grant("a", task_id=EARLIER_ID), create_grant("b", task_id=LATER_ID)]
    files = state.create_lease_files(grants[0])
    for grant in grants:
        [directory] = state.prepare_task_directories(grant)
        (directory / grant.tenants[0]).touch()

    # A lease asks again when it restarts its trainer.
    directories = [state.prepare_task_directories(grant)[0] for grant in grants]
    assert list(map(os.listdir, directories)) == [["a"], ["b"]]

    files.close(is_acknowledged=False)
    state.create_lease_files(grants[1])
    state.prepare_task_directories(grants[1])
    assert list(tmp_path.glob("tasks/*")) == directories[1:]


@pytest.mark.slow
def test_read_only_directories_are_deleted_without_root(tmp_path):
    state = StateDirectory(tmp_path)
    [task_directory] = state.prepare_task_directories(create_grant(task_id=EARLIER_ID))
    directories = [task_directory, tmp_path / "leases/left", tmp_path / "sandboxes/left"]
    (tmp_path / "dataset").mkdir(mode=0o500)
    for directory in directories:
        (directory / "cache/images").mkdir(parents=True)
        (directory / "cache/images/link").symlink_to(tmp_path / "dataset")
        for name, mode in (("cache/images", 0o555), ("cache", 0), (".", 0o555)):
            (directory / name).chmod(mode)
    script = f"""
from pathlib import Path
from types import SimpleNamespace as namespace
from lomara.agent.site.storage import StateDirectory
from lomara.protocol.tasks import Member
state = StateDirectory(Path({str(tmp_path)!r}))
with state.lock():
    state.prepare_task_directories({create_grant(task_id=LATER_ID)})
    list(state.recover_leases("box"))
"""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
    subprocess.run([*([] if os.geteuid() else prefix), sys.executable, "-c", script], check=True)

    assert not any(directory.exists() for directory in directories)
    assert (tmp_path / "dataset").stat().st_mode & 0o777 == 0o500
