"""A root coordinator's reads from the coordinators of the other cells."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable

import aiohttp

from lomara.config import NodeConfig
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError

# Real seconds.
CELL_TIMEOUT_SECONDS = 4.0  # It covers a failover.
HEDGE_SECONDS = 0.4  # After this, the next coordinator is asked too.
RETRY_SECONDS = 0.05

# Its arguments are the coordinator's name, the path, the body and the cell.
PostFunction = Callable[[str, str, bytes, int], Awaitable[bytes]]


class CellClient:
    """Finds a coordinator that answers, so a request may run several times."""

    def __init__(self, node: NodeConfig, post: PostFunction) -> None:
        self._node = node
        self._post = post
        self._last_names: dict[tuple[int, str], str] = {}  # That answered, by cell and path.

    def list_cells(self) -> range:
        """Return the cells that this coordinator reads: on the root, all others."""
        return range(1, self._node.cluster.cell_count if self._node.cell == ROOT_CELL else 1)

    async def post_to_cells(self, cells: Iterable[int], path: str, body: bytes) -> list[bytes]:
        return await asyncio.gather(*(self.post_to_cell(cell, path, body) for cell in cells))

    async def post_to_live_cells(
        self, path: str, body: bytes, timeout_seconds: float
    ) -> dict[int, bytes]:
        """Return the answers by cell, without the cells that do not answer in time."""

        async def try_cell(cell: int) -> bytes | None:
            try:
                return await self.post_to_cell(cell, path, body, timeout_seconds)
            except LomaraError:
                return None

        answers = await asyncio.gather(*map(try_cell, cells := self.list_cells()))
        return {cell: answer for cell, answer in zip(cells, answers, strict=True) if answer}

    async def post_to_cell(
        self, cell: int, path: str, body: bytes, timeout_seconds: float = CELL_TIMEOUT_SECONDS
    ) -> bytes:
        first_name = self._last_names.get((cell, path), self._node.name)
        names = [node.name for node in self._node.cluster.coordinators]
        names.sort(key=lambda name: name != first_name)
        attempts: dict[asyncio.Task[bytes | LomaraError], str] = {}
        try:
            async with asyncio.timeout(timeout_seconds):
                for name in itertools.cycle(names):
                    if name not in attempts.values():
                        attempts[asyncio.create_task(self._attempt(name, path, body, cell))] = name
                    finished, _ = await asyncio.wait(
                        attempts, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                    )
                    for attempt in finished:
                        answering_name, result = attempts.pop(attempt), attempt.result()
                        if isinstance(result, bytes):
                            self._last_names[cell, path] = answering_name
                            return result
                        if result.code not in RETRYABLE_CODES:
                            raise result
                    if name == names[-1]:
                        await asyncio.sleep(RETRY_SECONDS)
        except TimeoutError:
            pass
        finally:
            for attempt in attempts:
                attempt.cancel()
        raise LomaraError(
            "unavailable",
            f"cell {cell} has no leader that answers coordinator {self._node.name}; see "
            "`lomara status`",
        )

    async def _attempt(self, name: str, path: str, body: bytes, cell: int) -> bytes | LomaraError:
        try:
            return await self._post(name, path, body, cell)
        except (aiohttp.ClientError, OSError) as error:
            return LomaraError("unavailable", repr(error))
        except LomaraError as error:
            return error
