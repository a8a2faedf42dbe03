"""Consecutive rounds of the production arithmetic, with updates of a chosen staleness."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.core.rounds.learning_rates import compute_recent_staleness, set_default_learning_rate
from lomara.core.state import ManifestEntry
from lomara.protocol.statistics import StatisticsPlan
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import (
    Array,
    Buffer,
    allocate_buffer,
    encode_update,
    parse_layout,
    view_tensors,
)


class StaleRounds:
    def __init__(self, model: Buffer, max_staleness: int = 2) -> None:
        self.models = [model]  # By version.
        self.state: Buffer | None = None
        self._state_members: Sequence[Member] = ()
        self._max_staleness = max_staleness
        self._recent_staleness = 0.0

    def get_base(self, staleness: int) -> dict[str, Array]:
        return view_tensors(self.models[-1 - staleness])

    def publish(
        self,
        updates: Sequence[tuple[dict[str, Array], int, int]],
        members: Sequence[Member] = (),
        optimizer: OptimizerSpec | None = None,
        **options: Any,
    ) -> dict[str, Array]:
        """Aggregate (trained tensors, sample count, staleness) triples; return the tensors."""
        model, latest_version = self.models[-1], len(self.models) - 1
        terms, entries = [], []
        base_weights: defaultdict[int, float] = defaultdict(float)
        for trained, sample_count, staleness in updates:
            weight, base_version = sample_count / (1 + staleness) ** 0.5, latest_version - staleness
            terms.append(Term(encode_update(self.models[base_version], trained).data, weight))
            entries.append(ManifestEntry("box:1", sample_count, staleness, weight))
            base_weights[base_version] += weight
        optimizer = optimizer or OptimizerSpec()
        self._recent_staleness = compute_recent_staleness(
            optimizer, self._recent_staleness, entries
        )
        layout = parse_layout(model)
        total = allocate_buffer(get_sum_layout(layout).size)
        accumulate_terms(total, layout, terms)
        kept_versions = range(max(0, len(self.models) - self._max_staleness), len(self.models))
        plan = StatisticsPlan(latest_version, base_weights, tuple(kept_versions))
        result = aggregate_round(
            model,
            total,
            sum(sample_count for _, sample_count, _ in updates),
            set_default_learning_rate(optimizer, self._recent_staleness),
            self.state,
            members=members,
            optimizer_members=self._state_members,
            statistics=plan,
            **options,
        )
        self.models.append(result.model)
        self.state, self._state_members = result.optimizer_state, members
        return view_tensors(result.model)
