"""A box whose work echoes its model."""

import asyncio
import math

from support.scripted_worker import ScriptedWorker, wait_until

from lomara.agent.work import BoxHost, HeldOutMetrics, Update, WorkResult
from lomara.protocol.box import (
    Capacity,
    Grant,
    Release,
)
from lomara.protocol.tensors import compute_digest

CAPACITY = Capacity(2, 4, 1000, 1000, ("data",), ("trainer",), ("tenant",))


class EchoWork:
    """Uploads the base model, once the test lets it."""

    def __init__(self, grant: Grant) -> None:
        self.grant = grant
        self.model = bytearray()
        self.is_computing = False
        self.may_finish = asyncio.Event()
        self.sample_count = 7
        self.close_calls: list[bool] = []

    def consume_model(self, part: memoryview) -> None:
        self.model += part

    async def compute_result(self) -> WorkResult:
        self.is_computing = True
        await self.may_finish.wait()
        scalars = {"task": {"loss": 0.5, "accuracy": math.nan, "patient_age": 71.0}}
        update = Update([bytes(self.model)], compute_digest(self.model), self.sample_count, scalars)
        return WorkResult(
            update if self.grant.train else None,
            HeldOutMetrics(3, scalars) if self.grant.evaluate else None,
        )

    def close(self, is_acknowledged: bool) -> None:
        self.close_calls.append(is_acknowledged)


class EchoHost(BoxHost):
    def __init__(self) -> None:
        self.works: list[EchoWork] = []

    def create_work(self, grant: Grant) -> EchoWork:
        self.works.append(EchoWork(grant))
        return self.works[-1]

    async def wait_for_work(self, index: int = 0) -> EchoWork:
        await wait_until(lambda: len(self.works) > index and self.works[index].is_computing)
        return self.works[index]


async def expect_release(
    worker: ScriptedWorker, lease: str, outcome: str, error_type: str | None = None
) -> None:
    release = await worker.receive_message(Release)
    assert (release.lease, release.outcome, release.error_type) == (lease, outcome, error_type)
