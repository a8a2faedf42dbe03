"""The load that a client's repeated attempts add to a slow etcd, in virtual time."""

import asyncio
import ssl
from collections import Counter
from types import SimpleNamespace

import pytest
from deterministic.environment import VirtualLoop

from lomara.consensus import client as client_module
from lomara.consensus.client import EtcdClient, EtcdError
from lomara.consensus.messages import TransactionResult, get_key, put_key
from lomara.protocol.errors import LomaraError

PAYLOAD = bytes(32_768)


class SlowEtcd(EtcdClient):
    """Proposals share one link in order. Those before `election_time` are never answered."""

    def __init__(self, round_trip_seconds, bytes_per_second=1e9, election_time=0.0):
        super().__init__(lambda: ["first", "second"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self._durable_cluster_id = 0
        self._link = round_trip_seconds, bytes_per_second
        self._election_time, self._idle_time = election_time, 0.0
        self.counts = Counter()

    async def call(self, endpoint, method, request, response_type, timeout):
        (delay, rate), now = self._link, asyncio.get_running_loop().time()
        if now < self._election_time:
            await asyncio.Event().wait()
        if changes := [x for x in request.get("success", ()) if "request_range" not in x]:
            size = sum(len(x["request_put"]["value"]) for x in changes if "request_put" in x)
            self.counts.update(proposals=1, payloads=size > 0)
            self._idle_time = max(self._idle_time, now) + size / rate
            delay += self._idle_time - now
        await asyncio.sleep(delay)
        return TransactionResult(succeeded=True)

    async def get_versions(self, endpoint, timeout):
        return None

    async def append(self, payload=PAYLOAD):
        await self.write([], [put_key(b"key", payload)], timeout=1.5)


@pytest.fixture
def run_virtually(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        monkeypatch.setattr(client_module, "time", clock)
        yield runner.run


def test_narrow_link_carries_each_payload_once(run_virtually):
    etcd = SlowEtcd(0.17, 250_000)

    async def append_batches():
        for _ in range(20):
            await etcd.append()

    async def run_writers():
        await asyncio.gather(*(append_batches() for _ in range(4)))

    run_virtually(run_writers())
    assert etcd.counts["payloads"] == 80
    assert etcd.counts["proposals"] < 100


def test_steady_latency_causes_no_duplicates(run_virtually):
    etcd = SlowEtcd(0.25)

    async def send_requests():
        for _ in range(10):
            await etcd.append(b"small")
            await etcd.read([get_key(b"key")], 1.0)

    run_virtually(send_requests())
    etcd.counts.clear()
    run_virtually(send_requests())
    assert etcd.counts["proposals"] == 10


@pytest.mark.parametrize("payload", [b"small", PAYLOAD], ids=["small", "large"])
def test_write_that_an_election_has_lost_is_repeated_soon_after_it(run_virtually, payload):
    async def measure_delay():
        loop = asyncio.get_running_loop()
        election_time = loop.time() + 0.8
        await SlowEtcd(0.005, election_time=election_time).append(payload)
        return loop.time() - election_time

    assert run_virtually(measure_delay()) < 0.2


def test_extension_for_slowness_is_bounded(run_virtually):
    async def measure_failure():
        start_time = asyncio.get_running_loop().time()
        with pytest.raises(LomaraError, match="no quorum"):
            write = SlowEtcd(0.0, bytes_per_second=1.0).write
            await write([], [put_key(b"key", PAYLOAD)], timeout=1.5, slow_timeout=10.0)
        return asyncio.get_running_loop().time() - start_time

    assert 9.5 < run_virtually(measure_failure()) < 11


class StalledEtcd(EtcdClient):
    """No write commits, although the first member has a leader."""

    def __init__(self, endpoints, reachable_endpoints):
        super().__init__(lambda: endpoints, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self._reachable_endpoints = reachable_endpoints

    async def _send(self, endpoint, path, payload, response_type, timeout):
        is_proposal = payload is not None and b"success" in payload
        if is_proposal or endpoint not in self._reachable_endpoints:
            await asyncio.sleep(timeout)
            raise EtcdError(f"{endpoint}: TimeoutError")
        return TransactionResult(succeeded=True)


@pytest.mark.parametrize(
    ("endpoints", "reachable_endpoints", "has_quorum"),
    [("abc", "a", False), ("abc", "ac", True), ("abcde", "ab", False), ("abcde", "abe", True)],
)
def test_stalled_write_reports_a_lost_quorum_only_without_a_reachable_majority(
    run_virtually, endpoints, reachable_endpoints, has_quorum
):
    async def list_report_times():
        loop, report_times = asyncio.get_running_loop(), []
        start_time = loop.time()
        with pytest.raises(LomaraError, match="no quorum"):
            await StalledEtcd(list(endpoints), list(reachable_endpoints)).write(
                [],
                [put_key(b"key", b"small")],
                timeout=1.5,
                slow_timeout=10.0,
                on_quorum_lost=lambda: report_times.append(loop.time() - start_time),
            )
        return report_times

    expected_times = [] if has_quorum else [pytest.approx(3, abs=0.1)]
    assert run_virtually(list_report_times())[:1] == expected_times


class CheckedEtcd(EtcdClient):
    """Each endpoint is the name of its member's behaviour."""

    def __init__(self, endpoints):
        super().__init__(lambda: endpoints, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))

    async def _send(self, endpoint, path, payload, response_type, timeout):
        assert payload == b"{}"  # It proposes nothing.
        await asyncio.sleep({"slow": 0.5, "silent": timeout}.get(endpoint, 0))
        if endpoint != "slow":
            raise EtcdError("etcdserver: no leader" if endpoint == "leaderless" else endpoint)
        return TransactionResult(succeeded=True)


@pytest.mark.parametrize(
    ("members", "has_quorum", "expected_seconds"),
    [
        ("slow", True, 0.5),
        ("slow slow silent", True, 0.5),
        ("slow slow slow closed closed", True, 0.5),
        ("leaderless silent silent", False, 0),
        ("slow closed closed", False, 0),
        ("slow slow closed closed", False, 0),
        ("slow silent silent", False, 1),
    ],
)
def test_check_of_the_members_ends_at_the_first_proof(
    run_virtually, members, has_quorum, expected_seconds
):
    async def check_members():
        result = await CheckedEtcd(members.split()).check_members(timeout=1.0)
        return result, asyncio.get_running_loop().time()

    assert run_virtually(check_members()) == (has_quorum, pytest.approx(expected_seconds))
