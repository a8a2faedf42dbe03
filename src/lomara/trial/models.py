"""A trial's versions, which the cluster's own functions prepare, validate and aggregate."""

import hashlib
from collections.abc import Sequence
from functools import partial
from typing import get_args

from msgspec.structs import replace

from lomara.agent.work import Update
from lomara.aggregation import Term, accumulate_terms, aggregate_round, get_sum_layout
from lomara.aggregation.validation import validate_quantized_update, validate_update
from lomara.aggregator.noise import add_gaussian_noise
from lomara.coordinator.api.accountant import plan_budget
from lomara.core.updates.limits import compute_integer_change
from lomara.protocol.box import GrantedFrozen
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import MAX_UPDATE_NORM, UpdateLimits
from lomara.protocol.patches import INITIAL_PATCH_COUNT, choose_patch_bits, has_patches
from lomara.protocol.quantization import Quantization, choose_rate, create_quantization
from lomara.protocol.tasks import Encoding, Member, TaskSpec
from lomara.protocol.tensors import (
    Buffer,
    allocate_buffer,
    compute_digest,
    get_update_layout,
    parse_layout,
)
from lomara.protocol.tensors.declaration import create_initial_metadata
from lomara.protocol.tensors.description import describe_model
from lomara.protocol.tensors.frozen import (
    ModelParts,
    create_whole_layout,
    iterate_file_parts,
    plan_model_parts,
)
from lomara.protocol.tensors.layout import replace_metadata


class TrialModel:
    """The latest version. Construction refuses the models that a submission would."""

    def __init__(self, spec: TaskSpec, submitted: Buffer, box_count: int) -> None:
        self._spec = spec
        self._optimizer_state: Buffer | None = None
        self.number = 0
        layout = parse_layout(submitted)
        metadata = create_initial_metadata(layout, spec.tensor_order)
        self.frozen_content, self.frozen = b"", None
        self.content: Buffer  # Without the frozen tensors.
        if spec.frozen_tensors or spec.local_tensors:
            parts = plan_model_parts(
                layout, metadata.entries, spec.frozen_tensors, spec.local_tensors
            )
            self.content = b"".join(iterate_file_parts(parts.stored, submitted))
            self.frozen_content = content = b"".join(iterate_file_parts(parts.frozen, submitted))
            sha256 = hashlib.sha256(content).hexdigest()
            self.frozen = GrantedFrozen(sha256, compute_digest(content), len(content))
        else:
            self.content = b"".join(replace_metadata(submitted, metadata.entries))
        whole = self.create_whole_model() if self.frozen else None
        self.info = info = describe_model(self.content, spec, whole)
        self.warnings = [*metadata.warnings, *info.warnings]
        self.budget = plan_budget(spec.privacy, spec.max_versions) if spec.privacy else None
        patterns = (*spec.optimizer.buffer_tensors, *info.mean_tensors, *info.variance_tensors)
        self.optimizer = replace(spec.optimizer, buffer_tensors=patterns)
        self.quantization: Quantization | None = None
        if spec.encoding == "quantized" and info.quantized_size:
            # A few boxes at the rate of a large round would only show rounding noise.
            rate, is_private = choose_rate(spec, box_count), spec.privacy is not None
            self.quantization = create_quantization(
                info.quantized_size, rate, is_clipped=is_private
            )

    def create_whole_model(self) -> Buffer:
        if self.frozen is None:
            return self.content
        parts = ModelParts(parse_layout(self.content), parse_layout(self.frozen_content))
        layout = create_whole_layout(parts)
        return b"".join(iterate_file_parts(layout, self.content, self.frozen_content))

    def list_update_sizes(self) -> dict[str, int]:
        """Return the bytes of one update of a round of min_updates, by encoding."""
        assert self.info.quantized_size is not None
        layout = parse_layout(self.content)
        return {
            encoding: self.info.quantized_size.estimate_bytes(choose_rate(self._spec))
            if encoding == "quantized"
            else get_update_layout(layout, encoding).size
            for encoding in get_args(Encoding)
        }

    def check_update(self, update: Update) -> Term:
        """Raise the LomaraError with which a worker would reject it. Return it with its weight."""
        spec, content, layout = self._spec, b"".join(update.body), parse_layout(self.content)
        if update.sample_count == 0:
            raise LomaraError("invalid", "`train` returned sample_count=0")
        max_norm = spec.max_update_norm or MAX_UPDATE_NORM
        limits = UpdateLimits(integer_change_per_sample=compute_integer_change([spec]))
        max_change = limits.compute_integer_limit(update.sample_count)
        if self.quantization:
            validate = partial(
                validate_quantized_update, content, layout, self.quantization, update.sample_count
            )
        else:
            validate = partial(validate_update, content, layout, spec.encoding)
        validate(max_norm=max_norm, max_integer_change=max_change)
        return Term(content, min(update.sample_count, spec.max_sample_count or update.sample_count))

    def publish_version(self, terms: Sequence[Term], *, is_final: bool) -> None:
        spec, layout = self._spec, parse_layout(self.content)
        total = allocate_buffer(get_sum_layout(layout).size)
        accumulate_terms(total, layout, terms)
        add_noise, patch_bits = None, None
        if spec.privacy and self.budget:
            deviation = self.budget.noise_multiplier * spec.privacy.clip_norm
            add_noise = partial(add_gaussian_noise, deviation=deviation)
        if has_patches(spec.encoding) and not is_final:
            patch_bits = choose_patch_bits(INITIAL_PATCH_COUNT)
        result = aggregate_round(
            self.content,
            total,
            sum(term.factor for term in terms),
            self.optimizer,
            self._optimizer_state,
            members=[Member(spec.name, spec.head_tensors)],
            variance_tensors=self.info.variance_tensors,
            has_unknown_variances=self.info.has_unknown_statistics,
            add_noise=add_noise,
            patch_bits=patch_bits,
        )
        self.content, self._optimizer_state = result.model, result.optimizer_state
        self.number += 1
