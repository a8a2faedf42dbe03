"""Sample one machine's counters, its processes' CPU time and its round trips to other machines."""

import contextlib
import json
import socket
import struct
import threading
import time
from pathlib import Path
from typing import Any

import psutil

INTERVAL_SECONDS = 2.0
PING_INTERVAL_SECONDS = 0.1
PROGRAM_KINDS = {
    "lomara.aggregator.worker": "aggregator",
    "lomara.gateway.worker": "gateway",
    "lomara.coordinator.server": "coordinator",
    "fleet": "fleet",
    "drive": "driver",
}
_PING = struct.Struct("<?d")  # Whether it is a reply, and the sender's monotonic time.


class RoundTripProbe:
    """Sends UDP pings to `hosts`, and answers theirs."""

    def __init__(self, hosts: list[str], port: int) -> None:
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("", port))
        self._addresses = [(socket.gethostbyname(host), port) for host in hosts]
        self._milliseconds: list[float] = []
        for target in (self._send_pings, self._receive_pings):
            threading.Thread(target=target, daemon=True).start()

    def take_milliseconds(self) -> list[float]:
        milliseconds, self._milliseconds = self._milliseconds, []
        return milliseconds

    def _send_pings(self) -> None:
        while True:
            for address in self._addresses:
                with contextlib.suppress(OSError):
                    self._socket.sendto(_PING.pack(False, time.monotonic()), address)
            time.sleep(PING_INTERVAL_SECONDS)

    def _receive_pings(self) -> None:
        while True:
            with contextlib.suppress(OSError, struct.error):
                data, address = self._socket.recvfrom(_PING.size)
                is_reply, send_time = _PING.unpack(data)
                if is_reply:
                    self._milliseconds.append(round(1000 * (time.monotonic() - send_time), 1))
                else:
                    self._socket.sendto(_PING.pack(True, send_time), address)


def sample_processes() -> dict[int, tuple[str, int, float, float, float]]:
    """Return by PID: kind, cell, CPU seconds, and the main thread's running and queued seconds."""
    samples = {}
    for process in psutil.process_iter(["cmdline", "name", "cpu_times"]):
        with contextlib.suppress(OSError, TypeError):  # It has exited.
            arguments = process.info["cmdline"]
            cell = int(arguments[-1]) if arguments[-2:-1] == ["--cell"] else 0
            kind = next((PROGRAM_KINDS[x] for x in arguments[:5] if x in PROGRAM_KINDS), None)
            kind = kind or ("etcd" if process.info["name"] == "etcd" else "other")
            running, queued, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
            if (cpu_seconds := sum(process.info["cpu_times"][:2])) > 0.5:
                values = (cpu_seconds, int(running) / 1e9, int(queued) / 1e9)
                samples[process.pid] = (kind, cell, *(round(value, 2) for value in values))
    return samples


def sample_machine(interface: str, disk_directory: Path) -> dict[str, Any]:
    network, disk = psutil.net_io_counters(pernic=True)[interface], psutil.disk_io_counters(True)
    # Partitions and loop devices repeat the counters of the disk, which is the busiest device.
    busiest = max(disk.values(), key=lambda item: item.write_bytes)
    return {
        "time": round(time.time(), 3),
        "cpu": psutil.cpu_times()._asdict(),
        "received_bytes": network.bytes_recv,
        "sent_bytes": network.bytes_sent,
        "read_bytes": busiest.read_bytes,
        "written_bytes": busiest.write_bytes,
        "disk_seconds": busiest.busy_time / 1000,
        "free_disk_bytes": psutil.disk_usage(str(disk_directory)).free,
        "processes": sample_processes(),
    }


def record_samples(
    path: Path, interface: str, disk_directory: Path, ping_hosts: list[str], port: int
) -> None:
    """Append one JSON line every INTERVAL_SECONDS until the process is killed."""
    probe = RoundTripProbe(ping_hosts, port) if ping_hosts else None
    with path.open("a", buffering=1) as file:
        while True:
            sample = sample_machine(interface, disk_directory)
            sample["round_trips_ms"] = probe.take_milliseconds() if probe else []
            file.write(json.dumps(sample, separators=(",", ":")) + "\n")
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
