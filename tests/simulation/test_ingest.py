import numpy as np
import pytest

from lomara.protocol.tensors import compute_digest, serialize_tensors, view_tensors
from lomara.simulation.ingest.model import IngestModel
from lomara.simulation.ingest.run import IngestOptions, run_ingest
from lomara.simulation.models.padding import PADDING_TENSOR

LEASES = [(f"sim-{index}:1", 100.0 + index) for index in range(50)]


def compute_version(model: IngestModel, leases: list[tuple[str, float]]) -> np.ndarray:
    deltas = [
        view_tensors(b"".join(model.get_update_parts(lease)))[PADDING_TENSOR] for lease, _ in leases
    ]
    mean = np.average(deltas, axis=0, weights=[weight for _, weight in leases])
    return (view_tensors(model.create_initial_model())[PADDING_TENSOR] + mean).astype(np.float32)


def check_version(model: IngestModel, values: np.ndarray) -> str | None:
    content = serialize_tensors({PADDING_TENSOR: values})
    initial = model.create_initial_model()
    prefixes = initial[: model.prefix_size], content[: model.prefix_size]
    return model.check_version(*prefixes, compute_digest(content), LEASES)


def test_checker_finds_a_dropped_repeated_or_damaged_update() -> None:
    model = IngestModel(update_mb=1.2)
    damaged = compute_version(model, LEASES)
    damaged[-1] += 1e-6

    assert check_version(model, compute_version(model, LEASES)) is None
    assert "from the mean" in check_version(model, compute_version(model, LEASES[1:]))
    assert "from the mean" in check_version(model, compute_version(model, [*LEASES, LEASES[0]]))
    assert "digest" in check_version(model, damaged)


@pytest.mark.slow
@pytest.mark.parametrize("group_commit", [True, False])
@pytest.mark.parametrize("kill_phase", ["aggregation", "upload"])
def test_every_version_is_right_through_spool_files_and_a_leader_kill(
    group_commit: bool, kill_phase: str
) -> None:
    options = IngestOptions(
        update_mb=0.5,
        box_count=12,
        seconds=1,
        group_commit=group_commit,
        worker_count=1,
        shard_count=1,
        memory_budget_mb=4,
        kill="leader",
        kill_phase=kill_phase,
    )

    report = run_ingest(options)

    assert report.violations == []
    assert report.kill_lag_seconds > 0
    assert report.recomputed_version_count > report.version_count > 0
    assert (report.updates_per_sum > 1) == group_commit


@pytest.mark.slow
def test_every_version_is_right_without_tls() -> None:
    options = IngestOptions(
        update_mb=5,
        box_count=6,
        seconds=1,
        insecure=True,
        worker_count=1,
        shard_count=1,
    )

    report = run_ingest(options)

    assert (report.violations, report.failed_lease_count) == ([], 0)
