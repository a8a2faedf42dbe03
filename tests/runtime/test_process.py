import json
import os
import shutil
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
CYCLE_SERVER = """
import asyncio, sys, weakref
from lomara.runtime import memory
from lomara.runtime.process import run_process

class Node: ...

async def main():
    await asyncio.sleep(0)
    live_objects = [object() for _ in range(int(sys.argv[1]))]
    node = Node()
    node.cycle, reference = node, weakref.ref(node)
    del node
    await asyncio.sleep(0.2)
    print("kept" if reference() else "freed")

memory.RECLAIM_INTERVAL_SECONDS = 0.01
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


@pytest.mark.parametrize(("live_object_count", "expected"), [(0, "freed"), (600_000, "kept")])
def test_reference_cycle_is_freed_unless_the_pause_would_be_long(
    live_object_count: int, expected: str
) -> None:
    command = [sys.executable, "-c", CYCLE_SERVER, str(live_object_count)]

    assert subprocess.check_output(command, text=True) == f"{expected}\n"


STALLED_RESOLVER_SERVER = """
import asyncio, socket, threading
from lomara.runtime.process import run_process

stalled_hosts, started_lookups = [], threading.Semaphore(0)

def getaddrinfo(host, port, **options):
    if host != "localhost":
        stalled_hosts.append(host)
        started_lookups.release()
        threading.Event().wait()
    return ["resolved"]

socket.getaddrinfo = getaddrinfo

async def main():
    loop = asyncio.get_running_loop()
    # A real resolver refuses the empty label without a query.
    hosts = [f"lost{index % 50}..test" for index in range(200)]
    lookups = [asyncio.create_task(loop.getaddrinfo(host, 7400)) for host in hosts]
    assert await loop.getaddrinfo("localhost", 7400) == ["resolved"]
    for _ in range(50):
        await asyncio.to_thread(started_lookups.acquire)
    assert await loop.getaddrinfo("localhost", 7400) == ["resolved"]
    assert sorted(stalled_hosts) == sorted(set(hosts))
    assert not any(lookup.done() for lookup in lookups)

run_process("node0/1", main)
"""


def test_stalled_lookups_delay_neither_another_host_nor_the_exit():
    subprocess.run([sys.executable, "-c", STALLED_RESOLVER_SERVER], check=True, timeout=120)


SILENT_DNS_SERVER = """
import asyncio, socket, threading
from lomara.runtime.process import run_process

async def main():
    loop = asyncio.get_running_loop()
    dns_socket.setblocking(False)
    labels = [f"lost{index % 50:02}" for index in range(200)]
    lookups = [asyncio.create_task(loop.getaddrinfo(f"{x}.test.", 7400)) for x in labels]
    unqueried_labels = set(labels)
    async with asyncio.timeout(60):
        while unqueried_labels:
            query = await loop.sock_recv(dns_socket, 512)
            unqueried_labels.discard(query[13:19].decode())
        assert await loop.getaddrinfo("localhost", 7400)
    assert not any(lookup.done() for lookup in lookups)
    assert threading.active_count() == 1 + 50

dns_socket = socket.socket(type=socket.SOCK_DGRAM)
dns_socket.bind(("127.0.0.1", 53))
run_process("node0/1", main)
"""


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_unanswered_dns_queries_delay_neither_another_lookup_nor_the_exit(tmp_path):
    """The C library's resolver queries a socket in a private network namespace, for 150 s."""
    command = ["bwrap", "--dev-bind", "/", "/", "--unshare-net", "--unshare-user", "--uid", "0"]
    command += ["--cap-add", "CAP_NET_BIND_SERVICE", "--die-with-parent"]
    for name, text in {
        "resolv.conf": "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n",
        "nsswitch.conf": "hosts: files dns\n",
    }.items():
        (tmp_path / name).write_text(text)
        command += ["--ro-bind", tmp_path / name, os.path.realpath(f"/etc/{name}")]

    subprocess.run([*command, sys.executable, "-c", SILENT_DNS_SERVER], check=True, timeout=120)
