"""The state directories in a sandbox that serves several tasks: only those of its present lease."""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from lomara.agent.site.sandbox import Sandbox
from lomara.runtime.mount_namespaces import create_mounter_command
from lomara.runtime.process_trees import ProcessTree

_MAX_ERROR_BYTES = 4096
_PROBE_TIMEOUT_SECONDS = 120.0
# It prints a line, and then whether the directory in its argument is a mount point.
_PROBE_SOURCE = "import os, sys; print(); input(); print(sys.argv[1] in open(sys.argv[2]).read())"


class StateMounts:
    """Controls a process outside the sandbox, which changes the sandbox's mounts."""

    def __init__(self, bubblewrap_id: int, tree: ProcessTree) -> None:
        """`tree` contains bubblewrap's only child, which is process 1 of the finished sandbox."""
        child_ids = [x.process_id for x in tree.list_descendants() if x.parent_id == bubblewrap_id]
        if not child_ids:
            raise ProcessLookupError("the sandbox has exited")
        self._channel, child_channel = socket.socketpair()
        self._channel.setblocking(False)
        with child_channel:
            self._process = subprocess.Popen(
                create_mounter_command(child_ids[0]),
                stdin=child_channel.fileno(),
                stdout=child_channel.fileno(),
                env={key: os.environ[key] for key in ["LD_LIBRARY_PATH"] if key in os.environ},
                start_new_session=True,
            )
        self._inodes: dict[str, int] = {}  # Of the mounted directories, by path.

    async def set_directories(self, paths: Sequence[str]) -> None:
        """After an OSError or a cancellation, the mounts are unknown: end the sandbox."""
        inodes = {path: os.stat(path).st_ino for path in paths}
        if inodes != self._inodes:
            loop = asyncio.get_running_loop()
            await loop.sock_sendall(self._channel, json.dumps(list(inodes)).encode() + b"\n")
            if (reply := await loop.sock_recv(self._channel, _MAX_ERROR_BYTES)) != b"\n":
                raise OSError(f"cannot mount {paths}: {reply.decode(errors='replace').strip()}")
            self._inodes = inodes

    def close(self) -> None:
        """A pending set_directories raises OSError."""
        self._process.kill()
        # It may be blocked on a hung file system, so the event loop must not wait for it.
        exited = asyncio.get_running_loop().run_in_executor(None, self._process.wait)
        exited.add_done_callback(lambda _: self._channel.close())


async def find_mount_error(sandbox: Sandbox, python: str) -> str | None:
    """Return why this machine cannot mount a directory into a running sandbox."""
    with tempfile.TemporaryDirectory(dir=sandbox.exchange_root) as root:
        directory, exchange_directory = Path(root, "probe-state"), Path(root, "exchange")
        for path in (directory, exchange_directory):
            path.mkdir()
        process = await asyncio.create_subprocess_exec(
            *sandbox.create_command(exchange_directory, "/"),
            *(python, "-Su", "-c", _PROBE_SOURCE, directory.name, "/proc/self/mounts"),
            env=sandbox.create_environment(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert process.stdout is not None
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                await process.stdout.readline()
                with contextlib.closing(
                    StateMounts(process.pid, ProcessTree(process.pid))
                ) as mounts:
                    await mounts.set_directories([str(directory)])
                    output, _ = await process.communicate(b"\n")
        except OSError as error:
            return str(error) or type(error).__name__
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
    return None if output.strip() == b"True" else "the mount is not visible in the sandbox"
