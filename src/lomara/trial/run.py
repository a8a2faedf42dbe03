"""Synchronous rounds in which each box trains in turn, so that its timing is undisturbed."""

import contextlib
import math
import tempfile
from collections.abc import Callable, Sequence
from itertools import count
from pathlib import Path
from statistics import fmean, median

import numpy as np

from lomara.agent.work import HeldOutMetrics, Update, WorkError, WorkResult
from lomara.client.bundles import read_directory
from lomara.protocol import bundles
from lomara.protocol.box import Grant
from lomara.protocol.error_advice import list_error_advice
from lomara.protocol.errors import LomaraError
from lomara.protocol.local_tensors import LocalTensors
from lomara.protocol.tasks import (
    BUNDLE_PREFIX,
    STANDARD_SCALARS,
    Member,
    TaskSpec,
    list_tensor_orders,
)
from lomara.protocol.tensors import Buffer, compute_digest
from lomara.protocol.values import BASE_SCALARS_MARKER, create_lease_id, get_non_finite_marker
from lomara.trial.boxes import TrialBox
from lomara.trial.models import TrialModel
from lomara.trial.report import TrialReport, TrialVersion
from lomara.trial.settings import TRAINER_NAME, TrialSettings

_TIMEOUT_SECONDS = 86400.0
# A declared train_seconds is reported if it is off by more than this factor and this many seconds.
_MAX_TIME_RATIO = 2.0
_MIN_TIME_ERROR_SECONDS = 2.0


class Trial:
    def __init__(
        self,
        spec: TaskSpec,
        model: Buffer,
        settings: TrialSettings,
        write_output: Callable[[str], None],
    ) -> None:
        self._spec, self._settings, self._write_output = spec, settings, write_output
        self._data_paths: Sequence[Path | None] = settings.data_paths or [None]
        self.model = TrialModel(spec, model, len(self._data_paths))
        self._scalar_names = () if spec.privacy else (*STANDARD_SCALARS, *spec.scalars)
        self._trainer_id = TRAINER_NAME
        self._sequences = count(1)
        self._min_sample_count = math.inf  # Of any evaluation.
        self._stack = contextlib.AsyncExitStack()
        self._opened_boxes: list[TrialBox] = []

    async def run_rounds(self, on_version: Callable[[TrialVersion], None]) -> TrialReport:
        """Raises LomaraError at the first lease that fails."""
        spec, settings, versions = self._spec, self._settings, list[TrialVersion]()
        limits = [settings.version_count, spec.max_versions]
        limits.append(self.model.budget.last_version if self.model.budget else None)
        last_number = min(limit for limit in limits if limit is not None)
        async with self._stack:
            directory = tempfile.TemporaryDirectory(prefix="lomara-try-")
            root = Path(self._stack.enter_context(directory))
            boxes = self._create_boxes(root, "box", self._data_paths)
            evaluators = self._create_boxes(root, "held-out", settings.held_out_paths) or boxes
            for number in range(last_number + 1):
                version = TrialVersion(number)
                if number:
                    await self._train_version(version, boxes, is_final=number == last_number)
                    if version.base_metrics and versions:
                        versions[-1].metrics = version.base_metrics
                if spec.evaluation_box_count:
                    await self._evaluate_version(version, evaluators)
                if number or spec.evaluation_box_count:
                    versions.append(version)
                    on_version(version)
        return self._create_report(versions, boxes)

    def _create_boxes(
        self, root: Path, prefix: str, paths: Sequence[Path | None]
    ) -> list[TrialBox]:
        boxes = []
        for index, path in enumerate(paths):
            name = f"{prefix}-{index}"
            policy = self._settings.create_box_policy(self._spec, path, root / name)
            boxes.append(TrialBox(name, policy, self._write_output))
        if self._settings.is_sandboxed and boxes:
            trainer = self._settings.find_trainer(self._spec)
            files = read_directory(Path(trainer.directory))
            files = bundles.replace_entry(files, trainer.entry)
            digest = bundles.compute_bundle_digest(bundles.pack_bundle(files))
            self._trainer_id = f"{BUNDLE_PREFIX}{digest}"
            for box in boxes:
                box.install_bundle(digest, files)
        return boxes

    async def _train_version(
        self, version: TrialVersion, boxes: list[TrialBox], *, is_final: bool
    ) -> None:
        updates, terms = [], []
        for box in boxes:
            update = (await self._run_lease(box, train=True)).update
            assert update is not None
            try:
                terms.append(self.model.check_update(update))
            except LomaraError as error:
                message = f"the cluster would reject the update of {box.name}: {error.message}"
                raise LomaraError("invalid", message) from error
            updates.append(update)
        self.model.publish_version(terms, is_final=is_final)
        means = self._average_scalars(version, updates)
        if any(BASE_SCALARS_MARKER in x.scalars.get(self._spec.name, {}) for x in updates):
            version.base_metrics = means
        else:
            version.metrics = means

    async def _evaluate_version(self, version: TrialVersion, boxes: list[TrialBox]) -> None:
        results = [(await self._run_lease(box, train=False)).metrics for box in boxes]
        reports = list(filter(None, results))
        version.evaluation = self._average_scalars(version, reports)
        self._min_sample_count = min(self._min_sample_count, *(x.sample_count for x in reports))
        for name, shape in self._spec.arrays.items():
            if terms := [x.arrays[name] for x in reports if x.arrays and name in x.arrays]:
                version.arrays[name] = np.sum(terms, axis=0).reshape(shape).tolist()

    def _average_scalars(
        self, version: TrialVersion, reports: Sequence[Update | HeldOutMetrics]
    ) -> dict[str, float]:
        spec, means = self._spec, {}
        scalars = [report.scalars.get(spec.name, {}) for report in reports]
        weights = [min(x.sample_count, spec.max_sample_count or x.sample_count) for x in reports]
        for name in self._scalar_names:
            indexes = [index for index, values in enumerate(scalars) if name in values]
            if indexes:
                means[name] = fmean(
                    [scalars[x][name] for x in indexes], [weights[x] for x in indexes]
                )
            if any(get_non_finite_marker(name) in values for values in scalars):
                version.non_finite_names.append(name)
        return means

    async def _run_lease(self, box: TrialBox, *, train: bool) -> WorkResult:
        if box not in self._opened_boxes:
            await self._stack.enter_async_context(box.open_host())
            self._opened_boxes.append(box)
        try:
            return await box.run_lease(self._create_grant(box, train), self.model)
        except WorkError as error:
            advice = list_error_advice([error.error_type], self._spec, self.model.info)
            raise LomaraError(
                "invalid",
                f"{box.name} failed to {'train' if train else 'evaluate'} version "
                f"{self.model.number}; on a cluster you would see only `{error.error_type}`"
                + "".join(f": {text}" for text in advice.values()),
            ) from error

    def _create_grant(self, box: TrialBox, train: bool) -> Grant:
        spec, model = self._spec, self.model
        return Grant(
            lease=create_lease_id(box.name, next(self._sequences)),
            node="",
            members=[Member(spec.name, spec.head_tensors)],
            base_versions=[model.number],
            tenants=[spec.tenant],
            dataset=spec.dataset,
            trainer=self._trainer_id,
            configs=[spec.config],
            scalars=self._scalar_names,
            encoding=spec.encoding,
            slot_count=1,
            compute_units=spec.compute_units,
            memory_mb=spec.memory_mb,
            gpus=spec.gpus,
            uplink_mbps=1.0,
            timeout_seconds=_TIMEOUT_SECONDS,
            train_seconds=spec.train_seconds,
            work_fraction=1.0,
            train=train,
            evaluate=not train,
            measure_affinity=False,
            model_digest=compute_digest(model.content),
            model_size=len(model.content),
            bulk_address="",
            ticket="",
            buffer_tensors=model.optimizer.buffer_tensors,
            has_exact_statistics=True,
            has_slice_scales=True,
            accepts_fractional_counts=True,
            privacy=spec.privacy,
            tensor_orders=list_tensor_orders([spec]),
            quantization=model.quantization if train else None,
            frozen=model.frozen,
            local=LocalTensors(spec.local_tensors) if spec.local_tensors else None,
            arrays=None if train else spec.arrays,
        )

    def _create_report(self, versions: list[TrialVersion], boxes: list[TrialBox]) -> TrialReport:
        # A box's first lease includes warm-up, and in the sandbox the import.
        durations = [x for box in boxes for x in box.train_seconds[1:] or box.train_seconds]
        train_seconds = median(durations) if durations else None
        memory_mb = math.ceil(max(box.peak_memory_bytes for box in self._opened_boxes) / 1e6)
        return TrialReport(
            versions,
            train_seconds,
            import_seconds=self._opened_boxes[0].import_seconds,
            memory_mb=memory_mb,
            update_bytes=self.model.list_update_sizes(),
            warnings=[
                *self.model.warnings,
                *self._list_warnings(versions, train_seconds),
                *self._list_resource_warnings(memory_mb),
            ],
        )

    def _list_resource_warnings(self, memory_mb: int) -> list[str]:
        spec, policy, warnings = self._spec, self._settings.site_policy, []
        if 0 < spec.memory_mb < memory_mb:
            warnings.append(
                f"memory_mb={spec.memory_mb}, but the trainer used {memory_mb} MB here; "
                "raise it, or a box can run out of memory"
            )
        declared = policy.get_capacity().resources if policy else spec.resources
        for key, needed, amount in zip(declared._fields, spec.resources, declared, strict=True):
            if amount < needed:
                warnings.append(
                    f"a box with the given policy would get no lease: {key}={needed}, but it "
                    f"declares capacity.{key}={amount}"
                )
        return warnings

    def _list_warnings(
        self, versions: list[TrialVersion], train_seconds: float | None
    ) -> list[str]:
        spec, settings, warnings = self._spec, self._settings, []
        trained = {name for x in versions for name in (*x.metrics, *x.base_metrics)}
        evaluated = {name for x in versions for name in x.evaluation}
        reported = trained | evaluated | {name for x in versions for name in x.arrays}
        if names := [name for name in settings.list_withheld_names(spec) if name in reported]:
            subject = "the given policy" if settings.site_policy else "a site's default policy"
            warnings.append(f"{subject} would withhold {', '.join(names)}")
        if names := [name for name in spec.scalars if name not in reported]:
            warnings.append(f"the trainer returned no finite {', '.join(names)} of `scalars`")
        if names := [name for name in spec.arrays if name not in reported]:
            warnings.append(f"`evaluate` returned no {', '.join(names)} of [arrays]")
        min_count = settings.get_array_policy().min_count
        if spec.arrays and self._min_sample_count < min_count:
            warnings.append(
                f"a box evaluated {self._min_sample_count} samples, and would withhold its arrays "
                f"under {min_count=}"
            )
        ranked = evaluated if spec.evaluation_box_count else trained
        if spec.best_metric and spec.best_metric not in ranked:
            function = "evaluate" if spec.evaluation_box_count else "train"
            warnings.append(f"`{function}` returned no best_metric {spec.best_metric!r}")
        if train_seconds is not None:
            low, high = sorted((train_seconds, spec.train_seconds))
            if high > max(_MAX_TIME_RATIO * low, low + _MIN_TIME_ERROR_SECONDS):
                warnings.append(
                    f"train_seconds={spec.train_seconds:g}, but a lease trained for "
                    f"{train_seconds:.3g} s here; set it for a typical box and its amount of data"
                )
        if spec.privacy and len(boxes := self._data_paths) < spec.min_updates:
            factor = spec.min_updates / len(boxes)
            warnings.append(f"the noise is {factor:.3g} times that of a round of min_updates boxes")
        if spec.state_from:
            warnings.append("the boxes started from the model's local_tensors, without state_from")
        if spec.merge_family:
            warnings.append("the task trained alone, without its merge_family")
        return warnings
