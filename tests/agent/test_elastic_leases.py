"""Elastic leases with real trainer processes, against a scripted worker."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from support import elastic_trainers
from support.echo_box import expect_release
from support.policies import write_policy
from support.quantized import decode_stream
from support.scripted_worker import wait_until
from support.sites import compute_source_digest, get_delta, run_lease, run_site

from lomara.protocol.box import ELASTIC_FEATURE, Release, SetWork
from lomara.protocol.quantization import Quantization
from lomara.protocol.tasks import Member, PrivacySpec
from lomara.protocol.tensors import serialize_tensors
from lomara.protocol.work import WorkBounds
from lomara.trainer import TaskContext

BOUNDS = WorkBounds(0.5, 3.0)
MODEL = {
    "weight": np.zeros(4, np.float32),
    "norm.running_mean": np.zeros(4, np.float32),
    "norm.num_batches_tracked": np.zeros(1, np.int64),
}


@pytest.fixture(autouse=True)
def set_model(worker):
    worker.model = bytes(serialize_tensors(MODEL))


def get_sent_values(worker, lease: str) -> tuple[float, float, float]:
    """Return the parameter's delta, the steps taken and the reported work."""
    delta = get_delta(worker, lease)
    assert delta["norm.running_mean"][0] == delta["norm.num_batches_tracked"][0]
    upload = worker.uploads[lease][0]
    return pytest.approx(delta["weight"][0]), delta["norm.running_mean"][0], upload.work_fraction


@pytest.mark.parametrize(
    ("entry", "cases"),
    [
        (
            "iterate",
            [
                (0.5, {}, (20, 10, 0.5)),
                (2.5, {}, (20, 50, 2.5)),
                (0.5, {"usual_count": 1}, (1, 1, 1.0)),
                (0.5, {"usual_count": 5}, (5, 3, 0.6)),
                (3.0, {"break_step": 5}, (5, 5, 1.0)),
                (3.0, {"break_step": 40}, (20, 40, 2.0)),
            ],
        ),
        ("read_fraction", [(0.5, {}, (20, 10, 0.5)), (3.0, {}, (20, 60, 3.0))]),
        ("ignore_fraction", [(0.5, {}, (20, 20, 1.0)), (3.0, {}, (20, 20, 1.0))]),
        (
            "report_fraction",
            [(3.0, {"step_count": 5}, (20, 5, 0.25)), (1.0, {"step_count": 120}, (40, 120, 3.0))],
        ),
    ],
)
async def test_only_parameters_are_divided_by_the_work_done(worker, tmp_path, entry, cases):
    async with run_site(worker, write_policy(tmp_path, f"elastic_trainers:{entry}")) as hello:
        for index, (fraction, config, expected) in enumerate(cases, 1):
            fields = {"work_fraction": fraction, "configs": [config], "work_bounds": BOUNDS}
            release = await run_lease(worker, f"box:{index}", **fields)

            assert get_sent_values(worker, f"box:{index}") == expected
            assert release.work_fraction == expected[2]
            assert release.is_work_fixed == (entry != "iterate")
    assert ELASTIC_FEATURE in hello.capacity.features


@pytest.mark.parametrize(
    ("entry", "expected", "reported_fraction"),
    [
        ("round_to_epochs", (20, 20, 1.0), None),
        ("read_fraction", (5, 5, 1.0), None),
        ("iterate", (20, 5, 0.25), 0.25),
    ],
)
async def test_task_without_max_work_fraction_divides_only_by_measured_work(
    worker, tmp_path, entry, expected, reported_fraction
):
    """Release 9d0441e has min_work_fraction, and sends the plain delta of every trainer."""
    fields = {"work_fraction": 0.25, "work_bounds": WorkBounds(0.25, 1.0)}
    async with run_site(worker, write_policy(tmp_path, f"elastic_trainers:{entry}")):
        release = await run_lease(worker, "box:1", **fields)

    assert get_sent_values(worker, "box:1") == expected
    assert release.work_fraction == reported_fraction


async def test_work_in_a_subprocess_is_measured(worker, tmp_path):
    cases = [
        ({"function": "iterate"}, (20, 60, 3.0)),
        ({"function": "iterate", "break_step": 40}, (20, 40, 2.0)),
        ({"function": "read_fraction"}, (20, 60, 3.0)),
        ({"function": "ignore_fraction"}, (20, 20, 1.0)),
    ]
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:train_in_subprocess")):
        for index, (config, expected) in enumerate(cases, 1):
            fields = {"work_fraction": 3.0, "configs": [config], "work_bounds": BOUNDS}
            await run_lease(worker, f"box:{index}", **fields)

            assert get_sent_values(worker, f"box:{index}") == expected


async def test_lease_without_bounds_sends_its_plain_delta_and_no_new_field(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:iterate")):
        await run_lease(worker, "box:1", work_fraction=0.5)

    assert get_sent_values(worker, "box:1") == (10, 10, 1.0)
    assert b"work_f" not in worker.received_bytes


async def send_work_at_gate(worker, state_directory: Path, work_fraction: float) -> None:
    """Change the work of lease box:1 while it trains, and wait for its upload."""
    await wait_until((state_directory / "waiting").exists)
    await worker.send_message(SetWork("box:1", work_fraction))
    await worker.send_message(SetWork("box:7", 1.0))  # An unknown lease is ignored.
    await worker.send_grant("box:2", dataset="unknown")  # Its refusal follows those messages.
    await expect_release(worker, "box:2", "refused", "dataset")
    (state_directory / "open").touch()
    await expect_release(worker, "box:1", "uploaded")


@pytest.mark.parametrize(("granted", "changed", "step_count"), [(3.0, 0.5, 10), (1.0, 2.0, 40)])
async def test_running_trainer_follows_set_work(worker, tmp_path, granted, changed, step_count):
    directory = tmp_path / "lomara-agent/tasks/task"
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:iterate")):
        config = {"gate": True, "step_seconds": 0.005}
        await worker.send_grant(
            "box:1", work_fraction=granted, work_bounds=BOUNDS, configs=[config]
        )
        await send_work_at_gate(worker, directory, changed)

    assert get_sent_values(worker, "box:1") == (20, step_count, changed)


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
async def test_sandboxed_bundle_follows_set_work(worker, tmp_path):
    source = Path(elastic_trainers.__file__).read_text() + "\ntrain = iterate\n"
    digest = compute_source_digest(source)
    (bundle_directory := tmp_path / "lomara-agent/bundles" / digest).mkdir(parents=True)
    (bundle_directory / "trainer.py").write_text(source)
    directory = tmp_path / "lomara-agent/tasks/task/bundle"
    fields = {"trainer": f"bundle:{digest}", "work_bounds": BOUNDS, "work_fraction": 3.0}
    async with run_site(worker, write_policy(tmp_path, bundles={"digests": [digest]})):
        await worker.send_grant("box:1", configs=[{"gate": True, "step_seconds": 0.005}], **fields)
        await send_work_at_gate(worker, directory, 0.5)
        await run_lease(worker, "box:3", **fields)

    assert get_sent_values(worker, "box:1") == (20, 10, 0.5)
    assert get_sent_values(worker, "box:3") == (20, 60, 3.0)


@pytest.mark.slow
async def test_training_ends_in_time_for_the_upload(worker, tmp_path):
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:iterate")):
        await run_lease(worker, "box:1")  # Starts the trainer's process.
        fields = {"work_fraction": 10.0, "configs": [{"step_seconds": 0.05}]}
        bounds = WorkBounds(0.5, 10.0)
        # The upload takes about 1.3 s at that slice.
        release = await run_lease(
            worker, "box:2", work_bounds=bounds, timeout_seconds=5.0, uplink_mbps=0.002, **fields
        )

    assert release.outcome == "uploaded"
    assert 0.5 < release.work_fraction < 4
    step_count = round(20 * release.work_fraction)
    assert get_sent_values(worker, "box:2") == (20, step_count, release.work_fraction)


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        ("iterate", (10, 30, 3.0)),
        ("read_fraction", (10, 30, 3.0)),
        ("ignore_fraction", (20, 20, 1.0)),
        ("Merged", (20, 60, 3.0)),
    ],
)
async def test_merged_update_has_the_delta_of_a_nominal_lease(worker, tmp_path, entry, expected):
    fields = {"members": [Member("a"), Member("b")], "base_versions": [0, 0], "configs": [{}, {}]}
    async with run_site(worker, write_policy(tmp_path, f"elastic_trainers:{entry}")):
        await run_lease(worker, "box:1", work_fraction=3.0, work_bounds=BOUNDS, **fields)

    assert get_sent_values(worker, "box:1") == expected


async def test_quantized_update_is_normalized(worker, tmp_path):
    quantization = Quantization(16.0, 10_000, 1_000)
    fields = {"encoding": "quantized", "quantization": quantization, "work_bounds": BOUNDS}
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:iterate")):
        await run_lease(worker, "box:1", work_fraction=2.0, **fields)

    delta = decode_stream(worker.uploads["box:1"][1], MODEL)
    assert delta["weight"] == pytest.approx([20] * 4, rel=0.01)
    assert delta["norm.running_mean"].tolist() == [40] * 4


async def test_private_update_is_clipped_after_normalization_and_reports_no_work(worker, tmp_path):
    fields = {"privacy": PrivacySpec(1.0, 8.0), "work_bounds": BOUNDS, "work_fraction": 0.5}
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:iterate")):
        release = await run_lease(worker, "box:1", **fields)

    delta = get_delta(worker, "box:1")
    assert np.linalg.norm([delta["weight"], delta["norm.running_mean"]]) <= 1
    assert delta["weight"] == pytest.approx(2 * delta["norm.running_mean"])
    assert (worker.uploads["box:1"][0].work_fraction, release.work_fraction) == (1.0, None)


async def test_site_that_withholds_timings_normalizes_and_reports_no_work(worker, tmp_path):
    policy = write_policy(tmp_path, "elastic_trainers:iterate", scalars=["loss"])
    async with run_site(worker, policy):
        release = await run_lease(worker, "box:1", work_fraction=2.0, work_bounds=BOUNDS)

    assert get_sent_values(worker, "box:1") == (20, 40, 1.0)
    assert release.work_fraction is None


@pytest.mark.parametrize("step_count", [0, -20])
async def test_invalid_report_fails_the_lease(worker, tmp_path, step_count):
    async with run_site(worker, write_policy(tmp_path, "elastic_trainers:report_fraction")):
        await worker.send_grant("box:1", work_bounds=BOUNDS, configs=[{"step_count": step_count}])
        release = await worker.receive_message(Release)

    assert (release.outcome, release.error_type) == ("failed", "invalid_work_fraction")


def test_context_outside_a_lease_iterates_its_fraction(tmp_path):
    context = TaskContext(
        task="task",
        base_version=0,
        config={},
        dataset="data",
        data_path=None,
        data_options={},
        state_directory=tmp_path,
        work_fraction=0.25,
        trunk_names=(),
        measure_affinity=False,
    )

    assert [len(list(context.iterate_steps(count))) for count in (0, 1, 20)] == [0, 1, 5]
