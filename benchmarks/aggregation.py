"""CPU-seconds per GB of each aggregation stage on one thread, beside that of the digest alone.

Run: OPENBLAS_NUM_THREADS=1 python benchmarks/aggregation.py
"""

import time
from collections.abc import Callable
from statistics import median

import numpy as np
import xxhash

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    get_sum_layout,
    validate_update,
)
from lomara.cli.output import print_table
from lomara.protocol.tasks import Encoding, OptimizerSpec
from lomara.protocol.tensors import allocate_buffer, encode_update, parse_layout, serialize_tensors

# Distinct updates of this total size keep the input out of the CPU cache.
WORKING_SET_BYTES = 800_000_000
BATCH_SIZE = 8
REPEAT_COUNT = 5
CASES: tuple[tuple[int, int, Encoding], ...] = (  # Megabytes, tensor count, encoding.
    (2, 4, "native"),
    (2, 200, "native"),
    (20, 200, "native"),
    (200, 200, "native"),
    (20, 200, "bfloat16"),
    (20, 200, "int8"),
)


def measure_cost(function: Callable[[], object], byte_count: int) -> float:
    samples = []
    for _ in range(REPEAT_COUNT):
        start = time.process_time()
        function()
        samples.append(time.process_time() - start)
    return round(median(samples) / byte_count * 1e9, 3)


def measure_case(megabytes: int, tensor_count: int, encoding: Encoding) -> dict[str, object]:
    generator = np.random.default_rng(0)
    shape = (tensor_count, megabytes * 250_000 // tensor_count)
    base, trained = (
        {f"layer{index}": row for index, row in enumerate(generator.random(shape, np.float32))}
        for _ in range(2)
    )
    model = serialize_tensors(base)
    layout = parse_layout(model)
    update = encode_update(model, trained, encoding).data
    updates = [np.array(update).data for _ in range(WORKING_SET_BYTES // len(update))]
    byte_count = len(update) * len(updates)
    total = allocate_buffer(get_sum_layout(layout).size)
    state = None
    outputs = {}

    def add_updates(batch_size: int) -> None:
        for start in range(0, len(updates), batch_size):
            terms = [Term(data, 3.0) for data in updates[start : start + batch_size]]
            accumulate_terms(total, layout, terms, add=start > 0)

    def reuse_output(size: int) -> memoryview:
        return outputs.get(size) or outputs.setdefault(size, allocate_buffer(size))

    def run_optimizer(optimizer: OptimizerSpec) -> None:
        aggregate_round(model, total, len(updates), optimizer, state, allocate=reuse_output)

    costs = {
        "xxh3": measure_cost(lambda: [xxhash.xxh3_128(data) for data in updates], byte_count),
        "validate": measure_cost(
            lambda: [validate_update(data, layout, encoding) for data in updates], byte_count
        ),
        "add_1": measure_cost(lambda: add_updates(1), byte_count),
        f"add_{BATCH_SIZE}": measure_cost(lambda: add_updates(BATCH_SIZE), byte_count),
        "fedavg": measure_cost(lambda: run_optimizer(OptimizerSpec()), len(model)),
    }
    state = aggregate_round(model, total, len(updates), OptimizerSpec("fedadam")).optimizer_state
    costs["fedadam"] = measure_cost(lambda: run_optimizer(OptimizerSpec("fedadam")), len(model))
    return {"mb": megabytes, "tensors": tensor_count, "encoding": encoding, **costs}


if __name__ == "__main__":
    rows = [measure_case(*case) for case in CASES]
    print_table(list(rows[0]), [list(row.values()) for row in rows])
