from collections.abc import AsyncIterator

import pytest
from support.scripted_worker import ScriptedWorker


@pytest.fixture
async def worker() -> AsyncIterator[ScriptedWorker]:
    async with ScriptedWorker().serve() as scripted_worker:
        yield scripted_worker
