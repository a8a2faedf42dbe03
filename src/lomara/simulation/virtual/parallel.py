"""Running a large workload with one process for each cell."""

import contextlib
import gc
import multiprocessing
import os
from collections.abc import Iterator
from multiprocessing.connection import Connection
from typing import Protocol

import msgspec

from lomara.protocol.cells import ROOT_CELL
from lomara.runtime.huge_pages import use_huge_pages
from lomara.runtime.process import count_usable_cores
from lomara.simulation.population import Population
from lomara.simulation.virtual.exchange import CellExchange
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.virtual.solo import MIN_PARALLEL_BOX_COUNT
from lomara.simulation.workload import Workload
from lomara.verification.history import Event, combine_histories

_EVENTS_PER_MESSAGE = 100_000
_decoder = msgspec.msgpack.Decoder(list[Event])


class SimulatorFactory(Protocol):
    """Simulator, with all its other arguments bound. It can be pickled."""

    def __call__(self, *, exchange: CellExchange) -> Simulator: ...


def should_use_processes(workload: Workload, cell_count: int) -> bool:
    return (
        min(cell_count, count_usable_cores()) > 1
        and workload.fleet.box_count >= MIN_PARALLEL_BOX_COUNT
        and len(Population(workload).sites) >= cell_count
    )


def run_cell_processes(
    create_simulator: SimulatorFactory, cell_count: int
) -> tuple[Simulator, list[Event]]:
    """Return the root's simulator, which runs in this process, and the history of all cells.

    Every cell must have a site.
    """
    os.environ["PYTHONSAFEPATH"] = "1"  # The processes import nothing from the working directory.
    context, connections = multiprocessing.get_context("spawn"), {}
    with contextlib.ExitStack() as stack:
        for cell in range(ROOT_CELL + 1, cell_count):
            connections[cell], child_connection = context.Pipe()
            stack.enter_context(connections[cell])
            with child_connection:
                arguments = (create_simulator, cell, child_connection)
                process = context.Process(target=_run_cell, args=arguments, daemon=True)
                process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        simulator = create_simulator(exchange=CellExchange(ROOT_CELL, connections))
        histories = [simulator.run(), *map(_receive_events, connections.values())]
        return simulator, combine_histories(histories)


def _receive_events(connection: Connection) -> Iterator[Event]:
    while events := _decoder.decode(connection.recv_bytes()):
        yield from events


def _run_cell(create_simulator: SimulatorFactory, cell: int, connection: Connection) -> None:
    gc.disable()  # The history is millions of objects without cycles.
    # The root's process reports its own failure or interruption.
    with use_huge_pages(), contextlib.suppress(EOFError, ConnectionError, KeyboardInterrupt):
        events = create_simulator(exchange=CellExchange(cell, {ROOT_CELL: connection})).run()
        for index in range(0, len(events), _EVENTS_PER_MESSAGE):
            chunk = events[index : index + _EVENTS_PER_MESSAGE]
            connection.send_bytes(msgspec.msgpack.encode(chunk))
        connection.send_bytes(msgspec.msgpack.encode([]))
        os._exit(0)  # Freeing each event would keep this memory in use for long.
