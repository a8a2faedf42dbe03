import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from lomara.deployment.initialize import create_cluster, plan_nodes

SERVER = """
import asyncio, logging
from lomara.runtime.process import run_process

async def main():
    try:
        logging.getLogger("server").info("task %s", 'a\\n"b"', extra={"version": 3, "level": "x"})
        await asyncio.Event().wait()
    finally:
        print("stopping", flush=True)
        await asyncio.to_thread(input)
        print("stopped")

run_process("node0/1", main)
"""
TLS_SERVER = """
import asyncio, pathlib, sys
import aiofastnet
from lomara.runtime.process import run_process
from lomara.security.credentials import Credentials

async def main():
    context = Credentials(pathlib.Path(sys.argv[1])).create_server_context()
    loop = asyncio.get_running_loop()
    server = await aiofastnet.create_server(loop, asyncio.Protocol, "127.0.0.1", 0, ssl=context)
    reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
    writer.write_eof()
    await reader.read()

run_process("node0", main)
"""
FAILING_SERVER = """
from lomara.runtime.process import run_process

async def main():
    raise KeyError("missing")

run_process("node0", main)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_repeated_signal_does_not_interrupt_cleanup(signal_number: int) -> None:
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", SERVER], text=True, **pipes) as process:
        entry = json.loads(process.stderr.readline())
        process.send_signal(signal_number)
        assert process.stdout.readline() == "stopping\n"
        process.send_signal(signal_number)
        output, _ = process.communicate("\n")

    assert (process.returncode, output) == (0, "stopped\n")
    expected = {"level": "info", "process": "node0/1", "message": 'task a\n"b"', "version": 3}
    assert entry.items() >= expected.items()


def test_failure_is_one_log_line_and_a_nonzero_status() -> None:
    result = subprocess.run([sys.executable, "-c", FAILING_SERVER], capture_output=True, text=True)

    assert result.returncode == 1
    assert "KeyError: 'missing'" in json.loads(result.stderr)["exception"]


def test_abandoned_handshake_is_not_logged(tmp_path: Path) -> None:
    directory = create_cluster(tmp_path, plan_nodes(1)).get_node_directory("node0")

    result = subprocess.run([sys.executable, "-c", TLS_SERVER, directory], capture_output=True)

    assert (result.returncode, result.stderr) == (0, b"")
