"""The boxes' local work, as seeded pure functions that the trainer and the reference both call."""

import zlib

import numpy as np

SITES = {"north": ("north-0", "north-1", "north-2"), "south": ("south-0", "south-1")}
BOX_NAMES = tuple(box for boxes in SITES.values() for box in boxes)
HELD_OUT_SITES = {"east": ("east-0",)}  # Only some cases have them.
HELD_OUT_EVALUATORS = (*SITES["south"], *HELD_OUT_SITES["east"])
ARRAY_SHAPES = {"counts": [2, 50], "moments": [3]}
SCALAR_NAMES = ("loss", "accuracy", "prevalence")
TABLE_SIZE = 4096

Tensors = dict[str, np.ndarray]


def create_generator(*key: object) -> np.random.Generator:
    return np.random.default_rng(zlib.crc32(repr(key).encode()))


def create_model(seed: int, task: str) -> Tensors:
    """All tasks have the same trunk. `weight` spans two groups of the int8 encoding.

    `table` is large enough for a `quantized` task to round it in its versions.
    """
    trunk, head = create_generator(seed), create_generator(seed, task)
    return {
        "weight": trunk.standard_normal((30, 50), np.float32),
        "bias": trunk.standard_normal(7),
        "codebook": trunk.standard_normal(5, np.float32),
        "table": trunk.standard_normal(TABLE_SIZE, np.float32),
        "norm.running_mean": np.zeros(16, np.float32),
        "norm.running_var": np.ones(16, np.float32),
        "norm.num_batches_tracked": np.array(0),
        "head.weight": head.standard_normal(9, np.float32),
        "head.running_mean": np.zeros(4, np.float32),
        "head.count": np.zeros(2, np.int32),
        "personal": trunk.standard_normal(3, np.float32),
    }


def get_sample_count(seed: int, task: str, box: str, split: str = "train") -> float:
    """About half of the counts have a fraction."""
    generator = create_generator(seed, task, box, split)
    return int(generator.integers(20, 100)) + max(float(generator.uniform(-1, 1)), 0)


def get_work_fraction(seed: int, task: str, box: str, version: int) -> float:
    return float(create_generator(seed, task, box, version, "work").uniform(0.5, 2))


def train_tensor(
    seed: int, task: str, box: str, version: int, name: str, base: np.ndarray
) -> np.ndarray:
    """The result depends on every argument, so a misattributed update changes a version."""
    generator = create_generator(seed, task, box, version, name)
    if base.dtype.kind == "i":
        return np.asarray(base + generator.integers(5, 15, base.shape), base.dtype)
    target = 1 + generator.standard_normal(base.shape)
    if name.endswith("running_var"):
        target[::2] = 0  # Constant channels, whose mean a rounding error can make negative.
        return np.abs(target).astype(base.dtype)
    return (base + 0.3 * (target - base)).astype(base.dtype)


def compute_scalars(seed: int, task: str, box: str, split: str, model: Tensors) -> dict[str, float]:
    generator = create_generator(seed, task, box, split, "scalars")
    values = np.concatenate([model["weight"][0], model["head.weight"]]).astype(np.float64)
    return {
        name: float(np.mean((values - generator.normal(1, 1, values.size)) ** 2))
        for name in SCALAR_NAMES
    }


def compute_arrays(seed: int, task: str, box: str, model: Tensors) -> Tensors:
    generator = create_generator(seed, task, box, "arrays")
    return {
        "counts": generator.integers(0, 200, ARRAY_SHAPES["counts"]),
        "moments": model["head.weight"][:3].astype(np.float64) * generator.standard_normal(3),
    }
