"""Replaces the writable directories of a running sandbox. It needs Linux 5.2.

`python -I -S THIS_FILE PROCESS_ID` joins the user namespace that owns the mounts of that process.
For each line of input, a JSON array of directories, it unmounts those of the previous line, mounts
each new one at its own path, and prints an empty line. It exits at the first error.

Only a single-threaded process can change its namespaces, so this file runs as a script, which may
import only the standard library.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import sys

# These numbers are the same on every architecture but Alpha and MIPS.
_SYS_OPEN_TREE = 428
_SYS_MOVE_MOUNT = 429
_AT_FDCWD = -100
_AT_RECURSIVE = 0x8000
_OPEN_TREE_CLONE = 1
_MOVE_MOUNT_F_EMPTY_PATH = 4
_MNT_DETACH = 2
_MS_REC = 0x4000
_MS_SLAVE = 0x80000
_CLONE_NEWNS = 0x20000
_CLONE_NEWUSER = 0x10000000
_NS_GET_USERNS = 0xB701
_PR_SET_NAME = 15

_LIBC = ctypes.CDLL(None, use_errno=True)


def create_mounter_command(process_id: int) -> list[str]:
    return [sys.executable, "-I", "-S", __file__, str(process_id)]


def _call_libc(name: str, *arguments: int | bytes | None) -> int:
    converted = (ctypes.c_long(x) if isinstance(x, int) else x for x in arguments)
    result: int = getattr(_LIBC, name)(*converted)
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}{arguments}: {os.strerror(error_number)}")
    return result


class _Mounter:
    def __init__(self, process_id: int) -> None:
        self._sandbox_namespace = os.open(f"/proc/{process_id}/ns/mnt", os.O_RDONLY)
        _call_libc("setns", fcntl.ioctl(self._sandbox_namespace, _NS_GET_USERNS), _CLONE_NEWUSER)
        # That user namespace may clone mounts only from a copy of the host's, which it owns.
        _call_libc("unshare", _CLONE_NEWNS)
        _call_libc("mount", None, b"/", None, _MS_REC | _MS_SLAVE, None)
        self._host_namespace = os.open("/proc/self/ns/mnt", os.O_RDONLY)
        self._mounts: dict[str, int] = {}  # The descriptor of each one's root, by its path.

    def replace_mounts(self, paths: list[str]) -> None:
        """Sources are resolved on the host, and mount points inside the sandbox."""
        flags = _OPEN_TREE_CLONE | _AT_RECURSIVE
        new_mounts = {
            path: _call_libc("syscall", _SYS_OPEN_TREE, _AT_FDCWD, os.fsencode(path), flags)
            for path in paths
        }
        _call_libc("setns", self._sandbox_namespace, _CLONE_NEWNS)
        try:
            for path, descriptor in self._mounts.items():
                _remove_mount(path, descriptor)
            for path, descriptor in new_mounts.items():
                os.makedirs(path, exist_ok=True)
                arguments = (descriptor, b"", _AT_FDCWD, os.fsencode(path))
                _call_libc("syscall", _SYS_MOVE_MOUNT, *arguments, _MOVE_MOUNT_F_EMPTY_PATH)
            self._mounts = new_mounts
        finally:
            _call_libc("setns", self._host_namespace, _CLONE_NEWNS)


def _remove_mount(path: str, descriptor: int) -> None:
    """The sandbox may have redirected `path` to a mount that hides files, so use `descriptor`."""
    os.fchdir(descriptor)
    _call_libc("umount2", b".", _MNT_DETACH)
    os.close(descriptor)
    with contextlib.suppress(OSError):
        os.removedirs(path)


def _serve_requests(process_id: int) -> None:
    sys.meta_path.clear()  # No module may be imported from the sandbox's files.
    try:
        _call_libc("prctl", _PR_SET_NAME, b"mounter")
        mounter = _Mounter(process_id)
        for line in sys.stdin:
            mounter.replace_mounts(json.loads(line))
            print(flush=True)
    except OSError as error:
        print(error, flush=True)


if __name__ == "__main__":
    _serve_requests(int(sys.argv[1]))
