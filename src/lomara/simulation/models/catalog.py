"""The models of a workload's tasks, and the local work of a simulated box on them."""

import math
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

import numpy as np
import xxhash

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Array,
    Buffer,
    TensorType,
    combine_member_tensors,
    compute_digest,
    create_layout,
    get_job_name,
    serialize_tensors,
    view_tensor,
)
from lomara.simulation.models.checker import PaddingChecker, compute_sketch
from lomara.simulation.models.data import (
    HELD_OUT_SIZE,
    OUTPUT_SIZE,
    POOL_SIZE,
    Batch,
    FederatedDataset,
)
from lomara.simulation.models.encodings import UpdateEncoder, create_encoder
from lomara.simulation.models.families import FAMILIES, Samples
from lomara.simulation.models.network import (
    HEAD_TENSOR,
    HIDDEN_SIZE,
    STEP_COUNT,
    TRUNK_TENSOR,
    Network,
    Quality,
    initialize_head,
    initialize_trunk,
)
from lomara.simulation.models.padding import (
    PADDING_TENSOR,
    create_initial_padding,
)
from lomara.simulation.workload import HEAD_TENSORS, Workload, WorkloadTask


class SimulatedUpdate(NamedTuple):
    parts: list[memoryview]  # Their concatenation is the update.
    size: int
    digest: str
    scalars: dict[str, dict[str, float]]  # By task: the base version on the box's data.
    affinity: list[list[float]] | None
    sketches: dict[str, list[float]]  # By task: compute_sketch of the delta.


def _hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())


@lru_cache(maxsize=len(FAMILIES))
def _draw_family_samples(model: str, seed: int) -> Samples:
    """All tasks of a model family label the same inputs, which are most of a dataset's memory."""
    generator = np.random.default_rng([seed, _hash_text(model)])
    return FAMILIES[model].draw_samples(generator, POOL_SIZE + HELD_OUT_SIZE)


class _TaskGroup:
    """The tasks of one merge family, or a task outside any: they share inputs and trunk."""

    def __init__(self, workload: Workload, tasks: Sequence[WorkloadTask]) -> None:
        self._workload = workload
        self._tasks = tasks
        self.task_names = [task.name for task in tasks]
        self.family = FAMILIES[tasks[0].model]
        self.seed = [workload.seed, _hash_text(tasks[0].name)]
        self.tensor_types = {
            TRUNK_TENSOR: TensorType("F32", (self.family.input_size, HIDDEN_SIZE)),
            HEAD_TENSOR: TensorType("F32", (HIDDEN_SIZE, OUTPUT_SIZE)),
        }
        self.padding_length = self._choose_padding_length(tasks[0].update_bytes)
        if self.padding_length:
            self.tensor_types[PADDING_TENSOR] = TensorType("F32", (self.padding_length,))

    def _choose_padding_length(self, update_bytes: int) -> int:
        length = update_bytes // 4
        # The second pass corrects for the digits of the length in the header.
        for _ in range(2):
            types = {**self.tensor_types, PADDING_TENSOR: TensorType("F32", (length,))}
            length = max(0, length + (update_bytes - create_layout(types).size) // 4)
        return length

    @cached_property
    def encoder(self) -> UpdateEncoder:
        task = self._tasks[0]
        return create_encoder(self.padding_length, task.encoding, task.bits_per_parameter)

    @cached_property
    def native_encoder(self) -> UpdateEncoder:
        return create_encoder(self.padding_length, "native", None)

    @cached_property
    def dataset(self) -> FederatedDataset:
        # A task without true_cluster is unrelated to every other.
        keys = [task.true_cluster or index for index, task in enumerate(self._tasks)]
        distinct_keys = list(dict.fromkeys(keys))
        clusters = [distinct_keys.index(key) for key in keys]
        alpha = self._workload.fleet.label_skew_alpha
        samples = _draw_family_samples(self._tasks[0].model, self._workload.seed)
        return FederatedDataset(self.family, clusters, self.seed, alpha, shared_samples=samples)


class JobModel:
    """The model of one task or of a merged job.

    Every method that takes `model` needs only its first prefix_size bytes.
    """

    def __init__(self, group: _TaskGroup, task_names: Sequence[str]) -> None:
        self._group = group
        self._task_names = task_names
        self._task_indices = [group.task_names.index(name) for name in task_names]
        members = [Member(name, HEAD_TENSORS) for name in task_names]
        self._layout = create_layout(
            combine_member_tensors([group.tensor_types] * len(members), members)
        )
        self._trunk_entry = self._layout.tensors[TRUNK_TENSOR]
        self._head_names = [get_job_name(HEAD_TENSOR, member, members) for member in members]
        self._head_entries = [self._layout.tensors[name] for name in self._head_names]
        self.size = self._layout.size  # Of the model, and of each `native` update.
        self.prefix_size = self.size - 4 * group.padding_length

    def train(
        self,
        model: Buffer,
        box_index: int,
        sample_count: int,
        lease_id: str,
        work_fraction: float = 1.0,
        measure_affinity: bool = False,
        max_bytes: float = math.inf,
        is_elastic: bool = False,
        is_native: bool = False,
    ) -> SimulatedUpdate:
        """Train on the box's data. The result depends on nothing but the arguments."""
        base = self._load_network(model)
        data = self._create_box_data(box_index, sample_count)
        trained = Network(base.family, base.trunk.copy(), base.heads.copy())
        trained.train(
            data,
            np.random.default_rng([*self._group.seed, 2, _hash_text(lease_id)]),
            base.family.learning_rate,
            max(1, round(STEP_COUNT * work_fraction)),
        )
        delta = Network(base.family, trained.trunk - base.trunk, trained.heads - base.heads)
        if is_elastic:
            delta = Network(base.family, delta.trunk / work_fraction, delta.heads / work_fraction)
        deltas = dict(zip(self._head_names, delta.get_heads(), strict=True))
        encoder = self._group.native_encoder if is_native else self._group.encoder
        parts, decoded = encoder.encode(
            self._layout, deltas | {TRUNK_TENSOR: delta.trunk}, lease_id, max_bytes
        )
        sketches = {
            task: compute_sketch(decoded[TRUNK_TENSOR], decoded[name]).tolist()
            for task, name in zip(self._task_names, self._head_names, strict=True)
        }
        return SimulatedUpdate(
            parts=parts,
            size=sum(map(len, parts)),
            digest=compute_digest(*parts),
            scalars=self._compute_scalars(base, data),
            affinity=base.measure_affinity(data, "cosine") if measure_affinity else None,
            sketches=sketches,
        )

    def evaluate_on_box(
        self, model: Buffer, box_index: int, sample_count: int
    ) -> dict[str, dict[str, float]]:
        """Return the scalars of each task on sample_count of the held-out samples."""
        held_out = self._group.dataset.held_out
        generator = np.random.default_rng([*self._group.seed, 3, box_index])
        size = len(held_out.inputs)
        data = held_out.select_samples(generator.integers(size, size=min(sample_count, size)))
        return self._compute_scalars(
            self._load_network(model), data.select_tasks(self._task_indices)
        )

    def evaluate(self, model: Buffer) -> list[Quality]:
        """Return the quality of each task on all of the held-out data."""
        held_out = self._group.dataset.held_out.select_tasks(self._task_indices)
        return self._load_network(model).evaluate(held_out)

    def _create_box_data(self, box_index: int, sample_count: int) -> Batch:
        data = self._group.dataset.create_box_data(box_index, sample_count)
        return data.select_tasks(self._task_indices)

    def _load_network(self, model: Buffer) -> Network:
        header = self._layout.header
        if len(model) < self.prefix_size or bytes(model[: len(header)]) != header:
            raise LomaraError(
                "invalid",
                f"the model of {', '.join(self._task_names)} is not the workload's; "
                "use the same workload and --size-scale for the tasks and the fleet",
            )
        heads = [view_tensor(model, entry) for entry in self._head_entries]
        return Network.from_heads(self._group.family, view_tensor(model, self._trunk_entry), heads)

    def _compute_scalars(self, network: Network, data: Batch) -> dict[str, dict[str, float]]:
        return {
            name: {"loss": loss, "accuracy": score} if metric == "accuracy" else {"loss": loss}
            for name, (loss, metric, score) in zip(
                self._task_names, network.evaluate(data), strict=True
            )
        }


class ModelCatalog:
    """The models and data of a scaled workload. Every process computes the same ones."""

    def __init__(self, workload: Workload) -> None:
        tasks_by_key: dict[str | int, list[WorkloadTask]] = {}
        for index, task in enumerate(workload.tasks):
            tasks_by_key.setdefault(task.merge_family or index, []).append(task)
        groups = [_TaskGroup(workload, tasks) for tasks in tasks_by_key.values()]
        self._groups = {name: group for group in groups for name in group.task_names}
        self._jobs: dict[tuple[str, ...], JobModel] = {}

    def generate_datasets(self) -> None:
        """Generate all data now instead of on first use, which would block an event loop."""
        for group in self._groups.values():
            _ = group.dataset, group.encoder

    def create_initial_model(self, task_name: str) -> memoryview:
        """Return version 0 as a safetensors file. The members of a family share its trunk."""
        group = self._get_group(task_name)
        tensors: dict[str, Array] = {
            TRUNK_TENSOR: initialize_trunk(np.random.default_rng([*group.seed, 4]), group.family),
            HEAD_TENSOR: initialize_head(
                np.random.default_rng([*group.seed, 5, _hash_text(task_name)])
            ),
        }
        if group.padding_length:
            tensors[PADDING_TENSOR] = create_initial_padding(group.padding_length)
        return serialize_tensors(tensors)

    def create_checker(self, task_name: str) -> PaddingChecker:
        return PaddingChecker(self._get_group(task_name).encoder)

    def get_job(self, task_names: Sequence[str]) -> JobModel:
        """Return the model of the job with these members, in this order."""
        key = tuple(task_names)
        if key not in self._jobs:
            group = self._get_group(key[0])
            if any(self._get_group(name) is not group for name in key):
                raise LomaraError("invalid", f"tasks {', '.join(key)} are not in one merge_family")
            self._jobs[key] = JobModel(group, key)
        return self._jobs[key]

    def _get_group(self, task_name: str) -> _TaskGroup:
        if task_name not in self._groups:
            raise LomaraError("not_found", f"the workload has no task {task_name!r}")
        return self._groups[task_name]
