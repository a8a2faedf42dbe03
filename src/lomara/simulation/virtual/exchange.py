"""The pipes between the processes of a virtual run that has one process for each cell."""

from collections.abc import Mapping
from multiprocessing.connection import Connection
from typing import TypeVar

from lomara.protocol.cells import ROOT_CELL

Value = TypeVar("Value")


class CellExchange:
    """Frames arrive when they would in one process, so the history is the same.

    In each tick, a cell receives the root's frame of that tick, and the root each cell's frame of
    the previous one. Every process makes the same sequence of calls.
    """

    def __init__(self, cell: int, connections: Mapping[int, Connection]) -> None:
        """`connections` leads to every other cell in the root, and otherwise to the root."""
        self.cell = cell
        self._connections = connections
        self._frames: dict[int, bytes] = {}  # Received and not yet taken, by sender.
        self._is_frame_due = cell != ROOT_CELL

    def send_frames(self, frames: Mapping[int, bytes], *, is_answered: bool = True) -> None:
        for peer, connection in self._connections.items():
            connection.send_bytes(frames[peer])
        self._is_frame_due |= is_answered

    def take_frames(self) -> list[tuple[int, bytes]]:
        """Wait for the frames in flight, and return them with their senders."""
        self._receive_frames()
        frames, self._frames = self._frames, {}
        return list(frames.items())

    def discard_frame(self, peer: int) -> None:
        """Call between ticks, when only the root has frames in flight."""
        if self.cell == ROOT_CELL:
            self._receive_frames()
            self._frames.pop(peer, None)

    def gather(self, value: Value) -> list[Value]:
        """Return every process's value, in the order of the cells. Call between ticks."""
        if self.cell != ROOT_CELL:
            self._connections[ROOT_CELL].send(value)
            return list(self._connections[ROOT_CELL].recv())
        self._receive_frames()
        values = [value, *(connection.recv() for connection in self._connections.values())]
        for connection in self._connections.values():
            connection.send(values)
        return values

    def _receive_frames(self) -> None:
        if self._is_frame_due:
            self._frames = {peer: item.recv_bytes() for peer, item in self._connections.items()}
            self._is_frame_due = self.cell != ROOT_CELL
