"""The number of parallel test workers, and fixtures that start real clusters."""

import contextlib
import os
import tempfile
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

from lomara.deployment.local import LocalCluster
from lomara.leadership import controller, grants, scheduler_guard
from lomara.runtime.process import count_usable_cores
from lomara.simulation.faults.injector import FaultInjector, run_cluster

# A test's cluster and fleet are about 15 processes, whose failure detectors run in real time.
CORES_PER_TEST_WORKER = 2
# The reasons for a skip that no installation removes. LOMARA_FORBID_SKIPS fails any other.
ALLOWED_SKIP_REASONS = (
    "LOMARA_ETCD is not of the series",
    "this checkout has no history",
    "it does not keep a refused chain",
    "needs IPv6",
)


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    core_count = count_usable_cores()
    # Few of the tests without the `slow` marker start a cluster, and none overloads it.
    min_worker_count = min(2, core_count) if config.option.markexpr == "not slow" else 1
    return max(min_worker_count, core_count // CORES_PER_TEST_WORKER)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Start with the longest files, each of which occupies one worker."""
    items.sort(key=lambda item: item.path.parent.name != "deterministic")


def fail_forbidden_skip(report: pytest.CollectReport | pytest.TestReport) -> None:
    if report.skipped and not hasattr(report, "wasxfail") and os.getenv("LOMARA_FORBID_SKIPS"):
        _, _, reason = report.longrepr
        if not any(allowed in reason for allowed in ALLOWED_SKIP_REASONS):
            report.outcome, report.longrepr = "failed", f"LOMARA_FORBID_SKIPS is set. {reason}"


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    fail_forbidden_skip(report := (yield))
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    fail_forbidden_skip(report := (yield))
    return report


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
