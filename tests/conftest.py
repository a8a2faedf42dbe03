"""The number of parallel test workers, and fixtures that start real clusters."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from lomara.deployment.local import LocalCluster
from lomara.leadership import controller, grants, scheduler_guard
from lomara.runtime.process import count_usable_cores
from lomara.simulation.faults.injector import FaultInjector, run_cluster

# A test's cluster and fleet are about 15 processes, whose failure detectors run in real time.
CORES_PER_TEST_WORKER = 2


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    core_count = count_usable_cores()
    # Few of the tests without the `slow` marker start a cluster, and none overloads it.
    min_worker_count = min(2, core_count) if config.option.markexpr == "not slow" else 1
    return max(min_worker_count, core_count // CORES_PER_TEST_WORKER)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Start with the longest files, each of which occupies one worker."""
    items.sort(key=lambda item: item.path.parent.name != "deterministic")


@pytest.fixture(autouse=True)
def forbid_scheduler_failures(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    """A controller survives an exception in its planning, which must still fail the test."""
    yield
    records = caplog.get_records("call")
    names = {module.logger.name for module in (controller, grants, scheduler_guard)}
    assert not [record for record in records if record.name in names and record.exc_info]


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., FaultInjector]]:
    """Start a private, ready cluster: `injector.cluster`. Options go to run_cluster."""
    with contextlib.ExitStack() as stack:

        def start(*, partitionable: bool = False, **options: Any) -> FaultInjector:
            path = Path(tempfile.mkdtemp(prefix="cluster-", dir=tmp_path))
            return stack.enter_context(run_cluster(path, partitionable=partitionable, **options))

        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Three ready nodes that a module's tests share. Tests that inject faults start their own."""
    with LocalCluster.create(tmp_path_factory.mktemp("cluster"), with_fleet=True) as shared_cluster:
        yield shared_cluster
