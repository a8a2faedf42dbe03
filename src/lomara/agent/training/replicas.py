"""Replicas of a lease: the processes that a trainer starts by running the main module again.

Lightning's default strategy does so for each further device. A replica imports the trainer, makes
the lease's calls with the same arguments, and discards their results.
"""

import json
import os
import sys
from collections.abc import Callable
from typing import Any, NoReturn

import msgspec

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer, load_trainer
from lomara.agent.training.messages import WorkRequest
from lomara.runtime.files import create_memory_file
from lomara.trainer import TrainResult

_VARIABLE = "LOMARA_REPLICA_SOURCE"
_NO_LEASE_ERROR = (
    "the trainer ran the main module again outside `train` and `evaluate`, or from a replica; "
    'start that process with multiprocessing, in Lightning with strategy="ddp_spawn"'
)


class ReplicaSource:
    """Offers the present request in a memory file, to which each replica appends a byte."""

    def __init__(self, entry: str) -> None:
        self._descriptor = create_memory_file("request")
        self._size = 0
        os.environ[_VARIABLE] = json.dumps([entry, f"/proc/{os.getpid()}/fd/{self._descriptor}"])

    def offer_request(self, line: bytes) -> None:
        os.ftruncate(self._descriptor, 0)
        self._size = os.pwrite(self._descriptor, line, 0)

    def has_replica_started(self) -> bool:
        return os.fstat(self._descriptor).st_size > self._size


def run_replica() -> NoReturn:
    if (source := os.environ.pop(_VARIABLE, None)) is None:
        sys.exit(_NO_LEASE_ERROR)
    entry, path = json.loads(source)
    with open(path, "rb") as file:
        line = file.readline()
    if not line:
        sys.exit(_NO_LEASE_ERROR)
    with open(path, "ab") as file:
        file.write(b"\n")
    request = msgspec.convert(json.loads(line), WorkRequest)
    Execution(_discard_results(load_trainer(entry), len(request.members)), request).run()
    sys.exit()


def _discard_results(trainer: Trainer, member_count: int) -> Trainer:
    """The process exits in the lease's last call, so it never writes an update."""
    remaining_count = member_count

    def call_member(function: Callable[..., object], *arguments: Any) -> None:
        nonlocal remaining_count
        remaining_count -= 1
        try:
            function(*arguments)
        except Exception as error:
            sys.excepthook(type(error), error, error.__traceback__)
            sys.exit(1)
        if not remaining_count:
            sys.exit()

    def train(model: Any, context: Any) -> TrainResult:
        call_member(trainer.train, model, context)
        return TrainResult(model, 0)

    def evaluate(*arguments: Any) -> None:
        assert trainer.evaluate is not None
        call_member(trainer.evaluate, *arguments)

    def train_merged(*arguments: Any) -> NoReturn:
        assert trainer.train_merged is not None
        trainer.train_merged(*arguments)
        sys.exit()

    return Trainer(
        train,
        evaluate if trainer.evaluate else None,
        train_merged if trainer.train_merged else None,
    )
