import json
import signal
import subprocess
import sys

import pytest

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
