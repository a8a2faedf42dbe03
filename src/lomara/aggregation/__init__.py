"""Validation, accumulation and aggregation of updates.

Every function is blocking, thread-safe and free of I/O, and releases the GIL for each block.
"""

from lomara.aggregation.blocks import get_sum_layout
from lomara.aggregation.composition import compose_model, extract_member
from lomara.aggregation.optimizers import AggregationResult, aggregate_round
from lomara.aggregation.scanning import UpdateScanner
from lomara.aggregation.sums import (
    Term,
    accumulate_checked_term,
    accumulate_terms,
    accumulate_terms_in_steps,
    add_sum_ranges,
    split_sum,
)
from lomara.aggregation.validation import ValidatedUpdate, get_max_update_size, validate_update

__all__ = [
    "AggregationResult",
    "Term",
    "UpdateScanner",
    "ValidatedUpdate",
    "accumulate_checked_term",
    "accumulate_terms",
    "accumulate_terms_in_steps",
    "add_sum_ranges",
    "aggregate_round",
    "compose_model",
    "extract_member",
    "get_max_update_size",
    "get_sum_layout",
    "split_sum",
    "validate_update",
]
