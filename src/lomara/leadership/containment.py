"""Keeping the exception of one policy out of the leader's other decisions."""

import contextlib
import logging
from collections.abc import Iterator

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def contain_failure(policy_name: str) -> Iterator[None]:
    """Log a policy's exception, and continue with the rest of the plan.

    A policy only reads the state. Every new leader would fail on the same state, which would
    leave no API with which to cancel the task that causes the failure.
    """
    try:
        yield
    except Exception:
        logger.exception("the %s failed", policy_name)
