"""A small sum hides its members whichever dtypes they were trained, returned and stored in."""

import ml_dtypes
import numpy as np
import pytest

from lomara.agent.training.execution import Execution
from lomara.agent.training.loading import Trainer
from lomara.agent.training.messages import MODEL_FILE_NAME, UPDATE_FILE_NAME, WorkRequest
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import encode_update, serialize_tensors, view_tensors
from lomara.protocol.tensors.dither import find_undithered_dtype
from lomara.trainer import TrainResult

BF16, F8 = ml_dtypes.bfloat16, ml_dtypes.float8_e4m3fn
SIZE = 1024
WEIGHTS = (317, 1209)
STEP_COUNT = 8


def get_spacing(dtype):
    return float(ml_dtypes.finfo(dtype).eps)


def create_base(dtype, grid_dtype):
    """Return values that round to 1."""
    offsets = np.random.default_rng(9).uniform(0, 0.4, SIZE)
    return (1 + get_spacing(grid_dtype) * offsets).astype(dtype)


def encode_deltas(base, trained, is_dithered=True):
    update = encode_update(serialize_tensors(base), trained, is_dithered=is_dithered)
    return view_tensors(update.data)


def measure_recovered_fraction(base, deltas, spacing, expected_steps, step_count):
    """Guess the first update's steps from 1 as those that leave the second on the same grid."""
    total = sum(np.float32(x) * y.astype(np.float32) for x, y in zip(WEIGHTS, deltas, strict=True))
    steps = (total + sum(WEIGHTS) * (base.astype(np.float64) - 1)) / spacing
    others = (steps[:, None] - WEIGHTS[0] * np.arange(step_count)) / WEIGHTS[1]
    return np.mean(np.abs(others - np.rint(others)).argmin(axis=1) == expected_steps)


@pytest.mark.parametrize(
    ("model_dtype", "grid_dtype", "returned_dtype"),
    [
        (np.float32, BF16, BF16),
        (np.float32, BF16, np.float32),
        (np.float32, np.float16, np.float64),
        (np.float32, np.float32, np.float32),
        (np.float16, BF16, np.float32),
        (BF16, np.float16, np.float32),
        (BF16, F8, F8),
        (np.float64, np.float32, np.float64),
        (np.float64, np.float64, np.float64),
    ],
)
def test_sum_hides_values_that_are_a_few_spacings_of_any_dtype(
    model_dtype, grid_dtype, returned_dtype
):
    base, spacing = create_base(model_dtype, grid_dtype), get_spacing(grid_dtype)
    steps, fractions = np.random.default_rng(0).integers(1, STEP_COUNT, (2, SIZE)), {}
    trained = [{"w": x} for x in (1 + spacing * steps).astype(returned_dtype)]
    for is_dithered in (False, True):
        deltas = [encode_deltas({"w": base}, x, is_dithered)["w"] for x in trained]
        fractions[is_dithered] = measure_recovered_fraction(
            base, deltas, spacing, steps[0], STEP_COUNT
        )

    errors = (deltas[0] - (trained[0]["w"].astype(np.float64) - base.astype(np.float64))) / spacing
    assert fractions[True] < 0.2
    assert 0.45 < np.abs(errors).max() < 0.501
    assert fractions[False] > 0.99 or base.itemsize < 4  # Their undithered deltas are rounded.


def train_merged_job(directory, base, member_values):
    """Return the dithered delta of a trunk that each member trains to its own values."""
    tasks = [f"task{index}" for index in range(len(member_values))]
    heads = {f"{task}/head": np.zeros(1, np.float32) for task in tasks}
    (directory / MODEL_FILE_NAME).write_bytes(serialize_tensors({"trunk": base, **heads}))
    request = WorkRequest(
        lease_directory=str(directory),
        residual_path=str(directory / "previous-residual"),
        state_directories=[str(directory)] * len(tasks),
        members=[Member(task, ("head",)) for task in tasks],
        base_versions=[0] * len(tasks),
        configs=[{}] * len(tasks),
        dataset="data",
        data_path=None,
        data_options={},
        scalar_names={task: [] for task in tasks},
        encoding="native",
        work_fraction=1.0,
        train=True,
        measure_affinity=False,
        buffer_tensors=(),
        is_dithered=True,
    )

    def train_member(model, context):
        trunk = member_values[tasks.index(context.task)]
        return TrainResult({"trunk": trunk, "head": model["head"]}, 1)

    Execution(Trainer(train_member), request).run()
    return view_tensors((directory / UPDATE_FILE_NAME).read_bytes())["trunk"]


@pytest.mark.parametrize("model_dtype", [np.float32, BF16])
@pytest.mark.parametrize("member_count", [2, 3])
def test_sum_hides_the_mean_trunk_of_a_merged_job(tmp_path, model_dtype, member_count):
    base, spacing = create_base(model_dtype, BF16), get_spacing(BF16)
    steps = np.random.default_rng(0).integers(1, STEP_COUNT, (2, member_count, SIZE))

    deltas = [train_merged_job(tmp_path, base, x) for x in (1 + spacing * steps).astype(BF16)]

    arguments = (spacing / member_count, steps[0].sum(axis=0), member_count * STEP_COUNT)
    assert measure_recovered_fraction(base, deltas, *arguments) < 0.2
    assert np.abs((deltas[0] + base - 1) / spacing - steps[0].mean(axis=0)).max() < 0.501


def create_mixed_model(grid_dtype):
    """Return a float32 model and its training in grid_dtype, with tensors that stay exact."""
    generator = np.random.default_rng(0)
    base = {"weight": generator.normal(0, 0.1, (40, 32)), "bias": np.array(0.3)}
    trained = {
        x: (y + generator.normal(0, 0.01, y.shape)).astype(grid_dtype) for x, y in base.items()
    }
    trained["weight"] = np.asfortranarray(trained["weight"])
    base |= {"counts": np.zeros(256), "constant": generator.random(9), "empty": np.zeros((0, 2))}
    trained |= {"counts": np.arange(256), "constant": base["constant"], "empty": base["empty"]}
    return ({x: np.asarray(y, np.float32) for x, y in z.items()} for z in (base, trained))


def test_one_tensor_shows_the_grid_of_a_scalar_but_not_of_counts():
    base, trained = create_mixed_model(BF16)

    exact, dithered = (encode_deltas(base, trained, x) for x in (False, True))

    assert {x for x in base if (exact[x] != dithered[x]).any()} == {"weight", "bias"}
    assert abs(dithered["bias"] - exact["bias"]) > 2**-20


def test_noise_of_a_scalar_depends_on_the_other_tensors():
    """Otherwise a reader of the sum could compute the noise of each candidate value."""
    base, trained = create_mixed_model(BF16)

    other = trained | {"weight": -trained["weight"]}

    assert encode_deltas(base, trained)["bias"] != encode_deltas(base, other)["bias"]


def test_complex_tensor_is_dithered_by_components():
    base = {"w": np.full(SIZE, 1 + 1j, np.complex64)}
    steps = np.random.default_rng(0).integers(1, STEP_COUNT, 2 * SIZE)
    trained = {"w": (1 + 2**-23 * steps).astype(np.float32).view(np.complex64)}

    errors = encode_deltas(base, trained)["w"].view(np.float32) * 2**23 - steps

    assert 0.45 < np.abs(errors).max() < 0.501


@pytest.mark.parametrize(
    ("grid_dtype", "expected"),
    [(BF16, "BF16"), (np.float16, "F16"), (F8, "F8_E4M3"), (np.float32, None)],
)
def test_undithered_update_is_recognized_by_its_values(grid_dtype, expected):
    base, trained = create_mixed_model(grid_dtype)

    assert find_undithered_dtype(base, encode_deltas(base, trained, False)) == expected
    assert find_undithered_dtype(base, encode_deltas(base, trained)) is None


@pytest.mark.parametrize(("value", "expected"), [(1, None), (2, "F16")])
def test_changed_tensor_with_narrow_deltas_is_undithered(value, expected):
    base, trained = ({"w": np.full(3, x, np.float16)} for x in (1, value))

    assert find_undithered_dtype(base, encode_deltas(base, trained, False)) == expected
    assert find_undithered_dtype(base, encode_deltas(base, trained)) is None


@pytest.mark.parametrize(
    ("dtype", "initial_value", "low", "high"),
    [
        (np.float32, 1, 2e-5, 1e-4),  # The running variance of small inputs.
        (BF16, 1, 2e-5, 1e-4),
        (np.float32, 1e6, 1, 90),  # A running minimum.
    ],
)
def test_dithered_update_whose_values_shrink_is_accepted(dtype, initial_value, low, high):
    """The rounding of such a delta leaves base + delta only a few significant bits."""
    generator = np.random.default_rng(0)
    base = {"w": (initial_value * generator.uniform(0.6, 1, SIZE)).astype(dtype)}
    trained = {"w": generator.uniform(low, high, SIZE).astype(dtype)}

    assert find_undithered_dtype(base, encode_deltas(base, trained)) is None


@pytest.mark.parametrize("step", [1e-3, 0.1])
def test_undithered_update_is_recognized_although_some_values_shrink(step):
    generator = np.random.default_rng(0)
    base = {"w": generator.normal(0, 0.1, SIZE).astype(np.float32)}
    trained = {"w": (base["w"] + generator.normal(0, step, SIZE)).astype(BF16)}

    assert find_undithered_dtype(base, encode_deltas(base, trained, False)) == "BF16"
