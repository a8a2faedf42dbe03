"""Times the encodings of one large update on one core: `python benchmarks/update_codec.py`.

Each row encodes a delta, and then checks and adds it as a worker does: alone, and as one of a sum
of 16. The last column is the complete check without an addition, which a gateway makes first. The
encodings alternate, and every result is compared with its delta.
"""

import argparse
import time
from collections import deque
from collections.abc import Callable

import numpy as np

from lomara.aggregation import (
    Term,
    UpdateScanner,
    accumulate_terms_in_steps,
    get_sum_layout,
)
from lomara.aggregation.quantized import StreamCheck
from lomara.aggregation.validation import validate_quantized_update
from lomara.protocol.limits import MAX_UPDATE_NORM
from lomara.protocol.quantization import create_quantization
from lomara.protocol.tensors import (
    Array,
    Buffer,
    Layout,
    compute_digest,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.quantizer import create_update_quantizer, measure_quantized_size

ROW_LENGTH = 1024
SUM_SIZE = 16
PART_BYTES = 256 * 1024  # As a worker receives them.


def create_delta(kind: str, parameter_count: int, generator: np.random.Generator) -> Array:
    shape = (parameter_count // ROW_LENGTH, ROW_LENGTH)
    delta = generator.standard_normal(shape, np.float32)
    if kind == "even":  # As from Adam.
        delta = np.tanh(2 * delta)
    elif kind == "uneven":  # As from SGD, whose rows and columns have their own scales.
        delta *= generator.lognormal(0, 1, (shape[0], 1)) * generator.lognormal(0, 0.7, shape[1])
    elif kind == "embedding":
        delta.reshape(-1, 128)[generator.random(delta.size // 128) > 0.05] = 0
    return delta


def create_weights(kind: str, delta: Array, generator: np.random.Generator) -> Array:
    """`rescaled` also rescales `delta`, as if every second input were 1,000 times larger."""
    weights = generator.standard_normal(delta.shape, np.float32)
    if kind == "rescaled":
        weights[:, ::2] *= 1e-3
        delta[:, ::2] *= 1e-3
    return weights


def measure_milliseconds(function: Callable[[], object]) -> float:
    start_time = time.process_time()
    function()
    return 1000 * (time.process_time() - start_time)


def check_update(
    update: Buffer,
    digest: str,
    layout: Layout,
    check: StreamCheck | None,
    checks_chunks: bool = False,
) -> None:
    if check is not None:
        validate_quantized_update(
            update,
            layout,
            check.quantization,
            1,
            expected_digest=digest,
            checks_chunks=checks_chunks,
        )
        return
    scanner = UpdateScanner(layout, "native")
    for start in range(0, len(update), PART_BYTES):
        scanner.consume(memoryview(update)[start : start + PART_BYTES])
    assert scanner.compute_accepted_norm(digest, MAX_UPDATE_NORM) is not None


def measure_encoding(model: Buffer, delta: Array, bits: float | None) -> str:
    """`bits` is None for `native`."""
    trained = {"weight": view_tensors(model)["weight"] + delta}
    layout, start_time = parse_layout(model), time.process_time()
    update: Buffer = b""
    check = None
    if bits is None:
        update = encode_update(model, trained).data
    else:
        update = create_update_quantizer(model, trained, has_slice_scales=True).encode(bits)
        check = StreamCheck(
            "box:1", create_quantization(measure_quantized_size(layout, ()), bits), 1
        )
    encode_seconds, digest = time.process_time() - start_time, compute_digest(update)
    total = np.ones(get_sum_layout(layout).size, np.uint8).data
    # Separate copies, so that the terms of a sum do not share the CPU cache.
    terms = [
        Term(np.array(memoryview(update)).data, 1 / SUM_SIZE, check=check) for _ in range(SUM_SIZE)
    ]

    def add_terms(terms: list[Term], add: bool) -> None:
        deque(accumulate_terms_in_steps(total, layout, terms, add=add), maxlen=0)

    check_ms = measure_milliseconds(lambda: check_update(update, digest, layout, check))
    sum_ms = measure_milliseconds(lambda: add_terms(terms, add=False)) / SUM_SIZE
    mean, energy = view_tensors(total)["weight"], np.square(delta).sum(dtype=float)
    assert abs((mean * delta).sum(dtype=float) / energy - 1) < 0.02
    variance = np.square(mean - delta).sum(dtype=float) / energy
    add_ms = measure_milliseconds(lambda: add_terms(terms[:1], add=True))
    gateway_ms = measure_milliseconds(lambda: check_update(update, digest, layout, check, True))
    return (
        f"{len(update) / 1e6:8.2f} {variance:8.3f} {encode_seconds:8.2f} "
        f"{check_ms + add_ms:8.1f} {check_ms + sum_ms:8.1f} {gateway_ms:8.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=50_000_000)
    parser.add_argument("--bits", type=float, nargs="+", default=[0.25])
    parser.add_argument(
        "--deltas", nargs="+", default=["even", "normal", "uneven", "embedding", "rescaled"]
    )
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    columns = ("MB", "variance", "encode s", "alone ms", "in 16 ms", "check ms")
    print(f"{'delta':10} {'bits':>6}", *(f"{name:>8}" for name in columns))
    for kind in options.deltas:
        delta = create_delta(kind, options.parameters, np.random.default_rng())
        model = serialize_tensors({"weight": create_weights(kind, delta, np.random.default_rng())})
        for bits in [None, *options.bits] * options.repeats:
            print(
                f"{kind:10} {bits or 'native':>6}", measure_encoding(model, delta, bits), flush=True
            )


if __name__ == "__main__":
    main()
