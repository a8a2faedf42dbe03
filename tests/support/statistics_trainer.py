"""Describes a seeded cohort. It has no `train`."""

import numpy as np

from lomara import metrics
from lomara.trainer import EvaluationResult


def create_cohort(sample_count):
    generator = np.random.default_rng(sample_count)
    labels = generator.integers(0, 2, sample_count)
    scores = 1 / (1 + np.exp(-generator.normal(labels + sample_count / 100)))
    return generator.normal(60, 12, sample_count), labels, scores


def evaluate(model, context):
    ages, labels, scores = create_cohort(context.data_options["sample_count"])
    arrays = {
        "age": metrics.sum_moments(ages),
        "scores": metrics.count_scores(labels, scores, 2000),
    }
    if context.config.get("is_infinite"):
        arrays["age"][1] = np.inf
    return EvaluationResult(len(ages), arrays=arrays | {"patients": ages})
