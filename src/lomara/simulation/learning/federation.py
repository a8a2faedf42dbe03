"""Federated training of the tiny models in one process, through the production update path."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lomara.aggregation import (
    Term,
    accumulate_terms,
    aggregate_round,
    compose_model,
    extract_member,
    get_sum_layout,
    validate_update,
)
from lomara.core.state import RoundSummary
from lomara.protocol.tasks import Encoding, Member
from lomara.protocol.tensors import (
    Array,
    Buffer,
    allocate_buffer,
    encode_update,
    get_job_name,
    parse_layout,
    serialize_tensors,
    view_tensors,
)
from lomara.simulation.models.data import FederatedDataset
from lomara.simulation.models.families import ModelFamily
from lomara.simulation.models.network import (
    HEAD_TENSOR,
    TRUNK_TENSOR,
    AffinityMeasure,
    Network,
    Quality,
    initialize_head,
    initialize_trunk,
)
from lomara.simulation.population import MEDIAN_SAMPLE_COUNT
from lomara.simulation.workload import HEAD_TENSORS

LABEL_SKEW_ALPHA = 0.3
SAMPLE_COUNT_SIGMA = 1.0
_POOL_SIZE = 65536  # Large enough that boxes rarely share a sample.
_HELD_OUT_SIZE = 4096


class Federation:
    """The boxes, their data and the initial models that one seed generates."""

    def __init__(
        self, family: ModelFamily, clusters: Sequence[int], box_count: int, seed: int
    ) -> None:
        self.family = family
        self.seed = seed
        self.task_names = [f"task-{index}" for index in range(len(clusters))]
        dataset = FederatedDataset(
            family, clusters, [seed], LABEL_SKEW_ALPHA, _POOL_SIZE, _HELD_OUT_SIZE
        )
        generator = np.random.default_rng([seed, 2])
        sizes = MEDIAN_SAMPLE_COUNT * generator.lognormal(0, SAMPLE_COUNT_SIGMA, box_count)
        self.box_data = [
            dataset.create_box_data(index, max(1, round(size))) for index, size in enumerate(sizes)
        ]
        self.held_out = dataset.held_out
        trunk = initialize_trunk(generator, family)
        self.initial_models: dict[str, Buffer] = {
            name: serialize_tensors({TRUNK_TENSOR: trunk, HEAD_TENSOR: initialize_head(generator)})
            for name in self.task_names
        }


class LocalResult(NamedTuple):
    update: Buffer
    sample_count: int
    losses: list[float] | None  # Measured with the affinity, on the base version.
    affinity: list[list[float]] | None


class TrainingJob:
    """One task or a merged group, with its latest model."""

    def __init__(
        self,
        federation: Federation,
        models: dict[str, Buffer],
        learning_rate: float,
        encoding: Encoding = "native",
    ) -> None:
        self.task_names = list(models)
        self._federation = federation
        self._learning_rate = learning_rate
        self._encoding = encoding
        self._members = [Member(name, HEAD_TENSORS) for name in models]
        self._head_names = [get_job_name(HEAD_TENSOR, m, self._members) for m in self._members]
        self._task_indices = [federation.task_names.index(name) for name in models]
        self._held_out = federation.held_out.select_tasks(self._task_indices)
        self._residuals: dict[int, dict[str, Array]] = {}
        self._model: Buffer = compose_model(list(models.values()), self._members)
        self._layout = parse_layout(self._model)

    def train_box(
        self,
        box_index: int,
        generator: np.random.Generator,
        measure: AffinityMeasure | None = None,
    ) -> LocalResult:
        """Do one lease's work on the latest model."""
        data = self._federation.box_data[box_index].select_tasks(self._task_indices)
        network = self._load_network()
        losses = affinity = None
        if measure:
            losses = [quality.loss for quality in network.evaluate(data)]
            affinity = network.measure_affinity(data, measure)
        network.train(data, generator, self._learning_rate)
        trained = dict(zip(self._head_names, network.get_heads(), strict=True))
        trained[TRUNK_TENSOR] = network.trunk
        update, self._residuals[box_index] = encode_update(
            self._model, trained, self._encoding, self._residuals.get(box_index)
        )
        validate_update(update, self._layout, self._encoding)
        return LocalResult(update, len(data.inputs), losses, affinity)

    def publish(self, terms: Sequence[Term], total_weight: float) -> None:
        total = allocate_buffer(get_sum_layout(self._layout).size)
        accumulate_terms(total, self._layout, terms)
        self._model = aggregate_round(self._model, total, total_weight).model

    def run_round(
        self,
        box_indices: Sequence[int],
        generator: np.random.Generator,
        measure: AffinityMeasure | None = None,
    ) -> list[LocalResult]:
        """Train the boxes synchronously, and publish their sample-weighted mean."""
        results = [self.train_box(index, generator, measure) for index in box_indices]
        terms = [Term(result.update, result.sample_count) for result in results]
        self.publish(terms, sum(term.factor for term in terms))
        return results

    def evaluate(self) -> list[Quality]:
        return self._load_network().evaluate(self._held_out)

    def split(self, groups: Sequence[Sequence[str]]) -> list["TrainingJob"]:
        """Return a job for each group, which starts from this trunk and its own heads."""
        models = {m.task: extract_member(self._model, m, self._members) for m in self._members}
        return [
            TrainingJob(
                self._federation,
                {name: models[name] for name in group},
                self._learning_rate,
                self._encoding,
            )
            for group in groups
        ]

    def _load_network(self) -> Network:
        tensors = view_tensors(self._model)
        heads = [tensors[name] for name in self._head_names]
        return Network.from_heads(self._federation.family, tensors[TRUNK_TENSOR], heads)


def summarize_round(results: Sequence[LocalResult]) -> RoundSummary:
    """Return what the state machine records of a round in which every box measured affinity."""
    losses = np.array([result.losses for result in results])
    weights = [result.sample_count for result in results]
    return RoundSummary(
        affinity=np.array([result.affinity for result in results]).mean(axis=0).tolist(),
        affinity_count=len(results),
        losses=np.average(losses, axis=0, weights=weights).tolist(),
    )
