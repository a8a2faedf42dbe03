"""A scan finds every descendant, although it reads each unrelated process only once."""

import builtins
import os
import subprocess
from unittest import mock

from lomara.runtime.process_trees import ProcessTree

SCRIPT = "read line; setsid sleep 120 & echo $!; read line"


def test_later_scan_finds_a_new_descendant_and_skips_unrelated_processes(monkeypatch):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["sh", "-c", SCRIPT], bufsize=0, start_new_session=True, **pipes) as root:
        tree = ProcessTree(root.pid)
        assert tree.list_descendants() == []
        root.stdin.write(b"\n")
        child_id = int(root.stdout.readline())
        with monkeypatch.context() as patch:
            patch.setattr(builtins, "open", open_file := mock.Mock(wraps=open))
            entries = tree.list_descendants()
        tree.kill_descendants()

    assert [entry.process_id for entry in entries] == [child_id]
    paths = [call.args[0] for call in open_file.call_args_list]
    assert f"/proc/{child_id}/stat" in paths
    assert f"/proc/{os.getpid()}/stat" not in paths
