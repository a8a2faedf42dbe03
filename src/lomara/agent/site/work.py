"""The local work of a real lease, and the agent's own check of the trainer's output."""

import logging

from lomara.agent.lease import select_scalars
from lomara.agent.site.policy import AFFINITY_SCALAR, Policy
from lomara.agent.site.processes import TrainerPool, TrainerProcess
from lomara.agent.site.storage import StateDirectory
from lomara.agent.training.messages import (
    MODEL_FILE_NAME,
    UPDATE_FILE_NAME,
    UpdateSummary,
    WorkReply,
    WorkRequest,
)
from lomara.agent.work import HeldOutMetrics, ScalarsByTask, Update, WorkError, WorkResult
from lomara.protocol.box import Grant
from lomara.protocol.tensors import get_update_layout, parse_layout
from lomara.runtime.files import map_file

logger = logging.getLogger(__name__)


class TrainerWork:
    def __init__(
        self, grant: Grant, policy: Policy, state: StateDirectory, pool: TrainerPool
    ) -> None:
        self._grant = grant
        self._policy = policy
        self._state = state
        self._pool = pool
        self._scalar_names = [name for name in grant.scalars if name in policy.scalars]
        self._measure_affinity = grant.measure_affinity and AFFINITY_SCALAR in policy.scalars
        self._files = state.create_lease_files(grant)
        self._model_path = self._files.directory / MODEL_FILE_NAME
        self._process: TrainerProcess | None = pool.acquire_process(
            grant.trainer, grant.compute_units, frozenset(grant.tenants)
        )

    def consume_model(self, part: memoryview) -> None:
        with self._model_path.open("ab") as file:
            file.write(part)

    async def compute_result(self) -> WorkResult:
        reply = await self._run_trainer()
        result = WorkResult()
        if self._grant.evaluate and reply.evaluation is not None:
            scalars = self._select_scalars(reply.evaluation.scalars)
            result.metrics = HeldOutMetrics(reply.evaluation.sample_count, scalars)
        if self._grant.train and reply.update is not None:
            result.update = self._load_update(reply.update)
            self._files.mark_upload_start()
        return result

    def close(self, is_acknowledged: bool) -> None:
        if self._process is not None:
            self._pool.release_process(self._process)
        self._files.close(is_acknowledged)

    async def _run_trainer(self) -> WorkReply:
        assert self._process is not None
        with self._pool.reserve_cpus(self._process.thread_count) as cpus:
            request = self._create_request(cpus)
            process, self._process = self._process, None
            try:
                reply = await process.execute_request(request)
            except WorkError as error:
                logger.warning(
                    "the trainer failed with %s; see %s",
                    error.error_type,
                    process.log_path,
                    extra={"lease": self._grant.lease},
                )
                raise
        self._pool.release_process(process)
        return reply

    def _create_request(self, cpus: list[int]) -> WorkRequest:
        grant = self._grant
        dataset = self._policy.datasets[grant.dataset]
        return WorkRequest(
            lease_directory=str(self._files.directory),
            residual_path=str(self._files.residual_path),
            state_directories=[
                str(self._state.prepare_task_directory(member.task, grant.tenants, version))
                for member, version in zip(grant.members, grant.base_versions, strict=True)
            ],
            members=grant.members,
            base_versions=grant.base_versions,
            configs=grant.configs,
            dataset=grant.dataset,
            data_path=dataset.path,
            data_options=dataset.options,
            scalar_names=self._scalar_names,
            encoding=grant.encoding,
            work_fraction=grant.work_fraction,
            train=grant.train,
            evaluate=grant.evaluate,
            measure_affinity=self._measure_affinity,
            buffer_tensors=grant.buffer_tensors,
            cpus=cpus,
        )

    def _load_update(self, summary: UpdateSummary) -> Update:
        """Require the one header that the base model implies, which leaves no room for text."""
        model_layout = parse_layout(map_file(self._model_path))
        layout = get_update_layout(model_layout, self._grant.encoding)
        content = memoryview(map_file(self._files.directory / UPDATE_FILE_NAME))
        if len(content) != layout.size or content[: len(layout.header)] != layout.header:
            raise WorkError("invalid_tensors")
        affinity = summary.affinity if self._measure_affinity else None
        member_count = len(self._grant.members)
        if affinity is not None and list(map(len, affinity)) != [member_count] * member_count:
            raise WorkError("invalid_affinity")
        scalars = self._select_scalars(summary.scalars)
        return Update([content], summary.digest, summary.sample_count, scalars, affinity)

    def _select_scalars(self, scalars: ScalarsByTask) -> ScalarsByTask:
        by_task = {member.task: scalars.get(member.task, {}) for member in self._grant.members}
        return select_scalars(by_task, self._scalar_names)
