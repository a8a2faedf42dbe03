"""One box of a trial: the host of a real agent, which gets its grants from this process."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from lomara.agent.site.egress import EgressLog
from lomara.agent.site.host import SiteHost
from lomara.agent.site.policy import Policy
from lomara.agent.site.storage import StateDirectory
from lomara.agent.work import WorkError, WorkResult
from lomara.protocol.box import Grant
from lomara.protocol.bundles import BundleFiles
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_directory_atomically
from lomara.trial.models import TrialModel

_POLL_INTERVAL_SECONDS = 0.1


class TrialBox:
    def __init__(self, name: str, policy: Policy, write_output: Callable[[str], None]) -> None:
        """write_output receives each line that the trainer prints, tracebacks included."""
        self.name = name
        self.import_seconds = 0.0
        self.train_seconds: list[float] = []  # Of each training lease.
        self.peak_memory_bytes = 0
        self._policy = policy
        self._write_output = write_output
        self._state = StateDirectory(Path(policy.state_directory))
        self._host: SiteHost | None = None
        self._log_offsets: dict[Path, int] = {}

    def install_bundle(self, digest: str, files: BundleFiles) -> None:
        self._state.bundle_directory.mkdir(exist_ok=True)
        write_directory_atomically(self._state.bundle_directory / digest, files)

    @contextlib.asynccontextmanager
    async def open_host(self) -> AsyncIterator[None]:
        """Import the trainer. Raises LomaraError if an agent would not offer it or its data."""
        state, start_time = self._state, time.monotonic()
        with state.lock(), contextlib.closing(EgressLog(state.egress_log_path)) as egress_log:
            host = self._host = SiteHost(self._policy, state, egress_log)
            try:
                async with self._monitor_trainer():
                    await host.availability.wait_for_checks(math.inf)
                if errors := host.availability.list_errors():
                    cause = errors[0].partition(" is not offered: ")[2]
                    # The log is relayed above, and is deleted with the temporary directory.
                    cause, log_reference, _ = cause.partition(f" (see {state.log_directory}")
                    advice = "; check --code and --entry" if log_reference else ""
                    raise LomaraError("invalid", f"{self.name}: {cause}{advice}")
                self.import_seconds = time.monotonic() - start_time
                yield
            finally:
                await host.close()

    async def run_lease(self, grant: Grant, model: TrialModel) -> WorkResult:
        """Raises WorkError with the error type that the cluster would be told."""
        assert self._host is not None

        async def transfer_frozen(offset: int, consume: Callable[[memoryview], object]) -> None:
            consume(memoryview(model.frozen_content)[offset:])

        host, is_acknowledged = self._host, False
        if reason := host.find_refusal(grant):
            raise WorkError(reason)
        host.record_lease_start(grant)
        work = host.create_work(grant)
        try:
            if grant.frozen:
                await host.fetch_frozen_tensors(grant, transfer_frozen)
            work.consume_model(memoryview(model.content))
            start_time = time.monotonic()
            async with self._monitor_trainer():
                result = await work.compute_result()
            if result.update:
                self.train_seconds.append(time.monotonic() - start_time)
                result.update.body = [b"".join(result.update.body)]  # Its file is deleted now.
            is_acknowledged = True
        finally:
            work.close(is_acknowledged)
            host.record_lease_end(grant, "uploaded" if is_acknowledged else "failed", None)
        return result

    @contextlib.asynccontextmanager
    async def _monitor_trainer(self) -> AsyncIterator[None]:
        """Relay its output, and sample its memory."""

        def poll(*, is_complete: bool) -> None:
            assert self._host is not None
            self._copy_output(is_complete=is_complete)
            self.peak_memory_bytes = max(self.peak_memory_bytes, self._host.measure_memory_bytes())

        async def repeat_poll() -> None:
            while True:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                poll(is_complete=False)

        task = asyncio.create_task(repeat_poll())
        try:
            yield
        finally:
            task.cancel()
            poll(is_complete=True)

    def _copy_output(self, *, is_complete: bool) -> None:
        """Unless is_complete, the last line waits for its end."""
        for path in self._state.log_directory.glob("*.log"):
            with path.open("rb") as file:
                offset = file.seek(self._log_offsets.get(path, 0))
                content = file.read()
            if not is_complete:
                content = content[: content.rfind(b"\n") + 1]
            self._log_offsets[path] = offset + len(content)
            for line in content.decode(errors="replace").splitlines():
                self._write_output(f"[{self.name}] {line}")
