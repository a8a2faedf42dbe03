"""Accuracy against epsilon on the handwritten digits of Alpaydin and Kaynak (UCI, scikit-learn).

    OPENBLAS_NUM_THREADS=1 python benchmarks/privacy.py

Softmax regression in synchronous rounds, in one process. Encoding, clipping, validation, summing,
noise, the aggregation and the accountant are the production code. The noise has no seed, so runs
differ.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from scipy.special import softmax
from sklearn.datasets import load_digits
from sklearn.model_selection import train_test_split

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    get_sum_layout,
    validate_update,
)
from lomara.aggregator.noise import add_gaussian_noise
from lomara.coordinator.api.accountant import plan_budget
from lomara.protocol.tasks import PrivacySpec
from lomara.protocol.tensors import (
    allocate_buffer,
    encode_update,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.clipping import clip_update

BOX_COUNTS = (40, 200, 1000)
EPSILONS = (1, 2, 4, 8, 16, None)  # None: no clipping and no noise.
SPLIT_COUNT = 5
VERSION_COUNT = 20
CLIP_NORM = 1.0
LOCAL_STEP_COUNT = 5
LEARNING_RATE = 1.0


def train_locally(weight: np.ndarray, inputs: np.ndarray, labels: np.ndarray) -> np.ndarray:
    for _ in range(LOCAL_STEP_COUNT):
        errors = softmax(inputs @ weight, axis=1) - np.eye(10)[labels]
        weight = weight - LEARNING_RATE * inputs.T @ errors / len(labels)
    return weight


def measure_accuracy(box_count: int, epsilon: float | None, seed: int) -> float:
    images, labels = load_digits(return_X_y=True)
    inputs = (images - images.mean(axis=1, keepdims=True)) / 16  # Each image is centred alone.
    inputs, test_inputs, labels, test_labels = train_test_split(inputs, labels, random_state=seed)
    boxes = np.array_split(np.arange(len(labels)), box_count)
    model = serialize_tensors({"weight": np.zeros((64, 10), np.float32)})
    layout, add_noise = parse_layout(model), None
    if epsilon is not None:
        budget = plan_budget(PrivacySpec(CLIP_NORM, epsilon), VERSION_COUNT)
        add_noise = partial(add_gaussian_noise, deviation=budget.noise_multiplier * CLIP_NORM)
    for _ in range(VERSION_COUNT):
        weight, terms = view_tensors(model)["weight"], []
        for rows in boxes:
            trained = {"weight": train_locally(weight, inputs[rows], labels[rows])}
            update = encode_update(model, trained).data
            if epsilon is not None:
                clip_update(update, layout, CLIP_NORM)
                validate_update(update, layout, "native", max_norm=CLIP_NORM)
            terms.append(Term(update, 1.0))
        total = allocate_buffer(get_sum_layout(layout).size)
        accumulate_terms(total, layout, terms)
        model = aggregate_round(model, total, box_count, add_noise=add_noise).model
    predictions = (test_inputs @ view_tensors(model)["weight"]).argmax(axis=1)
    return float((predictions == test_labels).mean())


def main() -> None:
    print("| Boxes |", " | ".join(f"ε = {x}" if x else "No privacy" for x in EPSILONS), "|")
    with ProcessPoolExecutor(4) as executor:
        for box_count in BOX_COUNTS:
            cells = []
            for epsilon in EPSILONS:
                measure = partial(measure_accuracy, box_count, epsilon)
                accuracies = list(executor.map(measure, range(SPLIT_COUNT)))
                cells.append(f"{np.mean(accuracies):.2f} ± {np.std(accuracies, ddof=1):.2f}")
            print(f"| {box_count:,} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
