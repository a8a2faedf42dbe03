"""A network namespace for each box, behind a link that the kernel throttles in both directions."""

import random
import subprocess
import threading
import time

SERVER_HOST = "10.0.0.1"
MIN_MBPS = 5.0
MAX_MBPS = 20.0
OUTAGE_SECONDS = 30.0
MEAN_SECONDS_BETWEEN_OUTAGES = 300.0


def get_link_mbps(box_index: int, box_count: int) -> float:
    return MIN_MBPS + (MAX_MBPS - MIN_MBPS) * box_index / (box_count - 1)


def get_namespace_prefix(box_index: int) -> list[str]:
    """Return the start of a command that runs on the box."""
    return ["nsenter", f"--net=/run/netns/box{box_index}"]


def _run_command(text: str, box_index: int | None = None) -> None:
    prefix = [] if box_index is None else get_namespace_prefix(box_index)
    subprocess.run([*prefix, *text.split()], check=True)


def create_links(box_count: int) -> None:
    """The caller must have its own network and mount namespaces."""
    _run_command("mkdir -p /run/netns")
    _run_command("mount -t tmpfs tmpfs /run/netns")
    _run_command("ip link set lo up")
    _run_command(f"ip address add {SERVER_HOST}/32 dev lo")
    for index in range(box_count):
        device, subnet = f"box{index}", f"10.0.{index + 1}"
        _run_command(f"ip netns add {device}")
        _run_command(f"ip link add {device} type veth peer name {device} netns {device}")
        limit = f"tbf rate {get_link_mbps(index, box_count)}mbit burst 32kb latency 100ms"
        for side, address in ((None, f"{subnet}.1"), (index, f"{subnet}.2")):
            _run_command(f"ip address add {address}/24 dev {device}", side)
            _run_command(f"ip link set {device} up", side)
            _run_command(f"tc qdisc add dev {device} root {limit}", side)
        _run_command("ip link set lo up", index)
        # BBR takes a burst for the link's rate, and then retransmits most of a download.
        _run_command(f"ip route add {SERVER_HOST} via {subnet}.1 congctl cubic", index)
        _run_command(f"ip route add {subnet}.2 dev {device} congctl cubic")


def start_outages(box_count: int, seed: int) -> None:
    """Silently drop each box's packets at times that depend only on the seed."""

    def repeat_outages(index: int) -> None:
        generator = random.Random(f"{seed}-{index}")
        while True:
            time.sleep(generator.expovariate(1 / MEAN_SECONDS_BETWEEN_OUTAGES))
            for action, seconds in (("replace", OUTAGE_SECONDS), ("delete", 0)):
                for side in (None, index):
                    _run_command(_format_outage_command(action, index, side is None), side)
                time.sleep(seconds)

    for index in range(box_count):
        threading.Thread(target=repeat_outages, args=[index], daemon=True).start()


def _format_outage_command(action: str, box_index: int, is_server_side: bool) -> str:
    """The neighbour gets a hardware address that no device has, so the sender sees no error."""
    neighbour = f"10.0.{box_index + 1}.{2 if is_server_side else 1}"
    return f"ip neighbour {action} {neighbour} lladdr 02:00:00:00:00:01 dev box{box_index}"
