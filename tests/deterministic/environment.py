"""A virtual-time event loop, and models of the network, etcd and disks."""

import asyncio
import random
import selectors
from collections import deque
from dataclasses import dataclass, field
from types import SimpleNamespace

from aiohttp import WSMsgType

from lomara.consensus.keys import Head
from lomara.consensus.log import LeadershipLost, LogCompacted, LogTail
from lomara.protocol.errors import LomaraError


class _VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


class VirtualLoop(asyncio.SelectorEventLoop):
    """Advances to the next timer instead of sleeping."""

    def __init__(self):
        self._virtual_selector = _VirtualSelector()
        super().__init__(self._virtual_selector)

    def time(self):
        return self._virtual_selector.now


@dataclass
class Machine:
    name: str
    disk: dict = field(default_factory=dict)  # Blob contents by ID.
    is_up: bool = True
    is_paused: bool = False
    can_send: bool = True
    can_receive: bool = True

    def is_connected(self):
        return self.is_up and not self.is_paused and self.can_send and self.can_receive

    async def wait_until_resumed(self):
        while self.is_paused:
            await asyncio.sleep(0.1)


def draw_delay(generator: random.Random) -> float:
    return generator.uniform(0.2, 1.5) if generator.random() < 0.004 else generator.uniform(0, 0.04)


class Socket:
    """One end of an ordered stream. Messages on different streams can overtake each other."""

    def __init__(self, generator, machine):
        self._generator = generator
        self._machine = machine
        self._inbox = asyncio.Queue()
        self._in_flight = deque()
        self._arrival_time = 0.0
        self._is_broken = False
        self.peer = None

    @classmethod
    def create_pair(cls, generator, first_machine, second_machine):
        first, second = cls(generator, first_machine), cls(generator, second_machine)
        first.peer, second.peer = second, first
        return first, second

    def send(self, message):
        """After one lost message nothing more arrives, and neither end is told."""
        self._is_broken |= not (self._machine.can_send and self.peer._machine.can_receive)
        if not self._is_broken:
            loop = asyncio.get_running_loop()
            self._arrival_time = max(self._arrival_time, loop.time() + draw_delay(self._generator))
            self._in_flight.append(message)
            loop.call_at(self._arrival_time, self._deliver)

    def _deliver(self):
        self.peer._inbox.put_nowait(self._in_flight.popleft())

    def close(self):
        self.send(None)
        self._is_broken = True
        self._inbox.put_nowait(None)

    async def receive(self):
        """Return None once the stream is closed."""
        message = await self._inbox.get()
        await self._machine.wait_until_resumed()
        return message

    # The subset of aiohttp's WebSocket that the coordinator uses.

    async def send_bytes(self, data):
        self.send(data)

    async def __aiter__(self):
        while (data := await self.receive()) is not None:
            yield SimpleNamespace(type=WSMsgType.BINARY, data=data)


@dataclass
class LogStore:
    """What etcd holds. It is linearizable and loses nothing."""

    on_commit: object
    epoch: int = 0
    leader: str = ""
    batches: list = field(default_factory=list)
    snapshot: tuple = (None, 0)
    has_quorum: bool = True

    def append(self, epoch, index, batch):
        if epoch != self.epoch or index != len(self.batches) + 1:
            return False
        self.batches.append(batch)
        self.on_commit(batch)
        return True


class Log:
    """One coordinator's ReplicatedLog, with delays and transactions of unknown outcome."""

    def __init__(self, store, machine, generator):
        self._store = store
        self._machine = machine
        self._generator = generator

    async def _transmit(self):
        await asyncio.sleep(draw_delay(self._generator))
        await self._machine.wait_until_resumed()
        if not (self._machine.is_connected() and self._store.has_quorum):
            await asyncio.sleep(0.3)
            raise LomaraError("no_quorum", "no quorum")

    async def _call(self, function):
        await self._transmit()
        result = function()
        await self._transmit()
        return result

    async def load(self):
        return await self._call(lambda: self._store.snapshot)

    async def save_snapshot(self, index, data):
        await self._transmit()
        if index > self._store.snapshot[1]:
            self._store.snapshot = (data, index)

    async def read_snapshot_index(self):
        return self._store.snapshot[1]

    async def check_members(self):
        return self._machine.is_connected() and self._store.has_quorum

    async def read_head(self):
        store = self._store
        return await self._call(lambda: Head(store.epoch, store.leader, len(store.batches)))

    async def read(self, after_index):
        def get_tail():
            store = self._store
            if after_index < store.snapshot[1] - 5:
                raise LogCompacted
            batches = store.batches[after_index : after_index + 50]
            return LogTail(store.epoch, store.leader, len(store.batches), batches)

        return await self._call(get_tail)

    async def acquire(self, epoch, head_index):
        def compare_and_swap():
            store = self._store
            if (store.epoch, len(store.batches)) != (epoch, head_index):
                return False
            store.epoch, store.leader = epoch + 1, self._machine.name
            return True

        return await self._call(compare_and_swap)

    async def append(self, epoch, index, batch):
        if self._generator.random() < 0.003:
            # The transaction times out, and reaches the store later.
            delay = self._generator.uniform(0, 3)
            asyncio.get_running_loop().call_later(delay, self._store.append, epoch, index, batch)
            raise LeadershipLost("timeout")
        try:
            if await self._call(lambda: self._store.append(epoch, index, batch)):
                return
        except LomaraError as error:
            raise LeadershipLost("no quorum") from error
        raise LeadershipLost("fenced")
