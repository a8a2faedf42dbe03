"""Which arrays of an evaluation may leave the box."""

import logging
from pathlib import Path

from lomara.agent.site.policy import ArrayPolicy
from lomara.agent.training.messages import EvaluationSummary
from lomara.protocol.arrays import ArrayShapes, ArrayValues, select_declared_arrays
from lomara.protocol.box import Grant
from lomara.protocol.bundles import SETTINGS_FILE_NAME, BundleSettings
from lomara.runtime.toml import load_toml

logger = logging.getLogger(__name__)


def list_approved_shapes(grant: Grant, rules: ArrayPolicy, code_directory: str) -> ArrayShapes:
    """Return those of the grant's arrays that the policy or the approved bundle declares.

    Call it once a bundle's files are verified, and before its code runs.
    """
    if not grant.arrays:
        return {}
    approved = list(rules.shapes.items())
    if grant.bundle and (path := Path(code_directory, SETTINGS_FILE_NAME)).exists():
        approved += load_toml(path, BundleSettings).arrays.items()
    return {name: shape for name, shape in grant.arrays.items() if (name, shape) in approved}


def select_arrays(
    grant: Grant, summary: EvaluationSummary, shapes: ArrayShapes, min_count: int
) -> ArrayValues | None:
    """`shapes` are the approved ones. Return None if the task has no arrays."""
    if not grant.arrays:
        return None
    has_min_count = summary.sample_count >= min_count
    selected = select_declared_arrays(summary.arrays, shapes) if has_min_count else {}
    if names := sorted(summary.arrays.keys() - selected.keys()):
        cause = "they are not approved" if has_min_count else f"it has under {min_count} samples"
        logger.info("the box withheld arrays %s: %s", names, cause, extra={"lease": grant.lease})
    return selected
