"""Matches the tensors that a trainer receives and returns with those that the model stores."""

import contextlib
import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Set

from lomara.agent.training.frozen import FrozenTensors
from lomara.agent.training.messages import WorkRequest
from lomara.agent.work import WorkError
from lomara.protocol.error_advice import INVALID_TENSOR_ORDER_ERROR, TENSOR_NAMES_ERROR
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import Array, Layout
from lomara.protocol.tensors.arrays import convert_tensors
from lomara.protocol.tensors.layout import format_names
from lomara.protocol.tensors.naming import (
    TensorNaming,
    declare_order,
    drop_tied_tensors,
    read_member_naming,
)
from lomara.protocol.tensors.positions import check_trained_names
from lomara.trainer import Model, Tensors


def read_task_naming(layout: Layout, member: Member, request: WorkRequest) -> TensorNaming:
    """The base version lacks a `tensor_order` that was set after it was published."""
    naming = read_member_naming(layout, member, request.members)
    if member.task not in request.tensor_orders:
        return naming
    try:
        return declare_order(naming, request.tensor_orders[member.task])
    except LomaraError as error:
        raise WorkError(INVALID_TENSOR_ORDER_ERROR) from error


def convert_trained_model(
    trained: Tensors, stored: Mapping[str, Array], naming: TensorNaming, frozen: FrozenTensors
) -> dict[str, Array]:
    """Return the trained arrays as they are stored. `stored` has those of the base version."""
    try:
        arrays = convert_tensors(trained)
        _check_renamed_tensors(arrays, naming, frozen.tensors.keys())
        untied = drop_tied_tensors(arrays, naming)
    except LomaraError as error:
        raise WorkError("invalid_tensors") from error
    check_trained_names(arrange_tensors({**stored, **frozen.tensors}, naming), arrays)
    return frozen.restore_placeholders(untied)


@contextlib.contextmanager
def watch_optimizers(base: Model) -> Iterator[Callable[[Tensors], None]]:
    """Yield a check of the result, which refuses parameters that were loaded by position."""
    if base.is_ordered or "torch" not in sys.modules:
        yield lambda trained: None
        return
    from lomara.protocol.tensors.optimizer_steps import record_parameter_sources

    with record_parameter_sources(base) as sources:
        yield lambda trained: sources.check_result(convert_tensors(trained))


def arrange_tensors(stored: Mapping[str, Array], naming: TensorNaming) -> dict[str, Array]:
    """Return the tensors as the trainer receives them, but without copying the tied ones."""
    return {name: stored[naming.ties.get(name, name)] for name in naming.names}


def _check_renamed_tensors(
    trained_names: Collection[str], naming: TensorNaming, optional_names: Set[str]
) -> None:
    """Report a result that has other names in place of the model's, as that of a wrapper does."""
    unknown = set(trained_names) - set(naming.names)
    supplied = {naming.ties.get(name, name) for name in trained_names}
    missing = set(naming.names) - naming.ties.keys() - supplied
    if unknown and missing:
        missing = missing - optional_names or missing
        error = WorkError(TENSOR_NAMES_ERROR)
        error.add_note(f"the result has {format_names(unknown)}, and lacks {format_names(missing)}")
        raise error
