"""The types that a trainer uses. docs/trainers.md is the guide.

A trainer is a function `train`, or a class or module with `train` and optional further methods:

    train(model: Model, context: TaskContext) -> TrainResult
    evaluate(model: Model, context: TaskContext) -> EvaluationResult
    train_merged(models: dict[str, Model], contexts: dict[str, TaskContext]) -> MergedResult
"""

import copy
from collections.abc import Container, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from fractions import Fraction
from pathlib import Path
from types import MappingProxyType
from typing import TYPE_CHECKING, SupportsFloat

from lomara.protocol.tasks import TrainerConfig
from lomara.protocol.tensors import Array
from lomara.protocol.tensors.arrays import create_state_dict
from lomara.protocol.tensors.naming import TensorNaming, expand_tensors
from lomara.protocol.tensors.positions import UnorderedStateDict, UnorderedTensors

if TYPE_CHECKING:
    import torch

__all__ = ["EvaluationResult", "MergedResult", "Model", "TaskContext", "TrainResult"]

Tensors = Mapping[str, object]  # NumPy arrays or PyTorch tensors by name.
Scalars = Mapping[str, SupportsFloat]


class Model(dict[str, Array]):
    """The base version's tensors by name. The trainer may modify them in place."""

    is_ordered: bool = True  # False if the task has not declared the order of its tensors.
    ties: Mapping[str, str] = MappingProxyType({})  # The name that each tied name repeats.
    unshared_names: Set[str] = frozenset()  # The frozen and the local tensors, which no update has.
    _naming = TensorNaming([], {}, True, {})

    @classmethod
    def from_stored(
        cls, stored: Mapping[str, Array], naming: TensorNaming, unshared_names: Container[str] = ()
    ) -> "Model":
        model_type = cls if naming.is_ordered or len(naming.names) == 1 else _UnorderedModel
        model = model_type(expand_tensors(stored, naming))
        model._naming, model.ties = naming, naming.ties
        model.unshared_names = {x for x in naming.names if naming.ties.get(x, x) in unshared_names}
        return model

    def to_state_dict(self) -> "dict[str, torch.Tensor]":
        """Return a copy for `torch.nn.Module.load_state_dict`."""
        from lomara.protocol.tensors.pytorch import convert_to_state_dict

        return self.create_state_dict(convert_to_state_dict(self))

    def create_state_dict(self, tensors: "Mapping[str, torch.Tensor]") -> "dict[str, torch.Tensor]":
        """Return `tensors` with this model's module versions, or its restriction of values()."""
        if self.is_ordered:
            return create_state_dict(tensors, self._naming)
        return UnorderedStateDict(tensors)


class _UnorderedModel(UnorderedTensors, Model):
    is_ordered = False

    def copy(self) -> Model:
        return copy.copy(self)


def count_steps(usual_count: int, work_fraction: float) -> int:
    """Return work_fraction of usual_count, and at least one step unless usual_count is 0."""
    return max(round(usual_count * work_fraction), 1) if usual_count > 0 else 0


@dataclass(frozen=True, kw_only=True)
class TaskContext:
    task: str
    base_version: int
    config: TrainerConfig  # The `config` table of the task file.
    dataset: str
    data_path: Path | None  # From the site's policy, like data_options.
    data_options: TrainerConfig
    state_directory: Path  # Private to this task and box, and kept between leases.
    work_fraction: float  # The fraction of the usual local steps to take.
    trunk_names: tuple[str, ...]  # The tensors that the members of a merged job share.
    measure_affinity: bool  # Whether train_merged should return an affinity matrix.
    slot_index: int = 0  # The lowest that no other lease on the box had when this one started.
    # The GPUs that this lease alone sees, as listed in CUDA_VISIBLE_DEVICES. The first is cuda:0.
    devices: tuple[str, ...] = ()

    def iterate_steps(self, usual_count: int) -> Iterator[int]:
        """Yield 0, 1, 2, ... for as long as the lease is to train. It replaces range(usual_count).

        Within the task's bounds the scheduler can end the loop sooner or later, also while it runs.
        """
        return iter(range(count_steps(usual_count, self.work_fraction)))


@dataclass
class TrainResult:
    model: Tensors  # The trained values of exactly the base version's tensors.
    sample_count: int | Fraction  # The update's weight. A float is refused, as a likely mistake.
    scalars: Scalars = field(default_factory=dict)
    # The steps taken, over the usual ones. None: as iterate_steps counted, or else
    # context.work_fraction if the trainer read that and the task has a max_work_fraction over 1,
    # or else the usual work.
    work_fraction: SupportsFloat | None = None
    has_base_scalars: bool = False  # `scalars` measure the received model, and count for it.


@dataclass
class EvaluationResult:
    sample_count: int | Fraction
    scalars: Scalars = field(default_factory=dict)
    # Those of the task's `arrays`, which are summed over boxes. See lomara.metrics.
    arrays: Mapping[str, object] = field(default_factory=dict)


@dataclass
class MergedResult:
    models: Mapping[str, Tensors]  # By task. The trunk is read from the first task's model.
    sample_count: int | Fraction
    scalars: Mapping[str, Scalars] = field(default_factory=dict)  # By task.
    affinity: Sequence[Sequence[SupportsFloat]] | None = None  # [recipient][source]
    # By task, for those that were not trained on sample_count samples.
    member_sample_counts: Mapping[str, int | Fraction] = field(default_factory=dict)
    work_fraction: SupportsFloat | None = None  # As in a TrainResult.
