"""A node's shared port: `python -m lomara.deployment.shared_port NODE_DIRECTORY`.

A hospital may allow only port 443, so one port leads to the coordinator and to every worker's bulk
port. The client's ALPN names select a cell and a worker. TLS ends at the selected server.
"""

import asyncio
import contextlib
import sys
from functools import partial
from pathlib import Path

from lomara.config import COORDINATOR_PORT, NodeConfig, get_bulk_offset, load_node_config
from lomara.protocol.addresses import parse_address
from lomara.protocol.gateways import get_cell_protocol_name, get_worker_protocol_name
from lomara.runtime.process import run_process
from lomara.runtime.sockets import create_listening_socket

HELLO_TIMEOUT_SECONDS = 10.0
_RECORD_HEADER_BYTES = 5  # Of TLS: the type, the version, and the length in the last two.
_BUFFER_BYTES = 1024 * 1024


def select_offset(config: NodeConfig, client_hello: bytes) -> int:
    """A ClientHello holds its ALPN names as plain bytes."""
    for index in config.spec.worker_indexes:
        if get_worker_protocol_name(index).encode() in client_hello:
            return get_bulk_offset(index)
    return COORDINATOR_PORT


def select_cell(config: NodeConfig, client_hello: bytes) -> NodeConfig:
    for cell in range(1, config.cluster.cell_count):
        if get_cell_protocol_name(cell).encode() in client_hello:
            return config.select_cell(cell)
    return config


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(_BUFFER_BYTES):
            writer.write(data)
            await writer.drain()


async def _forward_connection(
    config: NodeConfig, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        async with asyncio.timeout(HELLO_TIMEOUT_SECONDS):
            record = await reader.readexactly(_RECORD_HEADER_BYTES)
            record += await reader.readexactly(int.from_bytes(record[-2:]))
            address = select_cell(config, record).get_local_address(select_offset(config, record))
            host, port = parse_address(address)
            server_reader, server_writer = await asyncio.open_connection(
                host, port, limit=_BUFFER_BYTES
            )
        server_writer.write(record)
        await asyncio.gather(_copy_bytes(reader, server_writer), _copy_bytes(server_reader, writer))


async def serve_shared_port(directory: Path) -> None:
    config = load_node_config(directory)
    assert config.settings.shared_port is not None
    server = await asyncio.start_server(
        partial(_forward_connection, config),
        sock=create_listening_socket(config.listen_host, config.settings.shared_port),
        limit=_BUFFER_BYTES,
    )
    await server.serve_forever()


if __name__ == "__main__":
    run_process("shared-port", lambda: serve_shared_port(Path(sys.argv[1])))
