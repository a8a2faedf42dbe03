"""What a lease's trainer process runs: installed code, or a bundle in its sandbox."""

import asyncio
import os
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lomara.agent.site.bundles import BundleCache
from lomara.agent.site.policy import BundlePolicy, Policy, TrainerPolicy
from lomara.agent.site.sandbox import (
    NETWORK_PATHS,
    SANDBOX_PROGRAM,
    SYSTEM_PATHS,
    Sandbox,
    find_mounts,
)
from lomara.agent.site.storage import StateDirectory
from lomara.agent.work import WorkError
from lomara.protocol.box import Grant
from lomara.protocol.eligibility import get_bundle_key

_CHECK_TIMEOUT_SECONDS = 120.0
_SANDBOX_ADVICE = "bundles need the package bubblewrap and unprivileged user namespaces"
# Prints the user base, then every path from which the interpreter loads code.
_PRINT_INTERPRETER_PATHS = """
import json, os, site, sys, lomara.agent.training.execution
prefixes = {sys.prefix, sys.base_prefix}
paths = [os.path.join(p, name) for p in prefixes for name in ("bin", "lib", "lib64", "pyvenv.cfg")]
paths += [sys.executable, sys._base_executable, *lomara.__path__, *filter(None, sys.path)]
print(json.dumps([site.getuserbase(), *paths]))
"""


@dataclass(frozen=True)
class Program:
    """Processes of equal programs are interchangeable."""

    log_name: str
    trainer: TrainerPolicy
    sandbox: Sandbox | None = None


class Programs:
    def __init__(self, state: StateDirectory) -> None:
        self.bundle_cache = BundleCache(state.bundle_directory)
        self._state = state
        self._interpreter_paths: dict[str, list[str]] = {}

    async def prepare_program(self, grant: Grant, policy: Policy) -> tuple[Program, list[Path]]:
        """Return the program and each member's state directory."""
        directories = self._state.prepare_task_directories(grant)
        if (digest := grant.bundle) is None:
            return Program(grant.trainer, policy.trainers[grant.trainer]), directories
        rules = policy.bundles
        assert rules is not None
        code_directory, entry = await self.bundle_cache.fetch_bundle(digest)
        # The agent's own record of the task stays out of the trainer's reach.
        directories = [directory.resolve() / "bundle" for directory in directories]
        for directory in directories:
            directory.mkdir(exist_ok=True)
        trainer = TrainerPolicy(
            entry=entry, directory=str(code_directory.resolve()), python=rules.python
        )
        # A trainer can read its own log, so two datasets never share one.
        log_name = f"bundle-{get_bundle_key(digest)}-{grant.dataset}"
        if not rules.sandbox:
            return Program(log_name, trainer), directories
        data_path = policy.datasets[grant.dataset].path
        hidden_paths = [item.path for item in policy.datasets.values() if item.path]
        read_paths = [trainer.directory, *filter(None, [data_path])]
        sandbox = self._create_sandbox(rules, hidden_paths, read_paths, directories)
        return Program(log_name, trainer, sandbox), directories

    async def find_bundle_error(self, rules: BundlePolicy) -> str | None:
        """Return why no bundle could run under `rules`."""
        command = [rules.python, "-P", "-c", _PRINT_INTERPRETER_PATHS]
        try:
            output = await _run_check(command, None)
            self._interpreter_paths[rules.python] = msgspec.json.decode(output.splitlines()[-1])
        except (WorkError, msgspec.DecodeError, IndexError) as error:
            return f"{rules.python} cannot import lomara: {error}"
        if not rules.sandbox:
            return None
        if shutil.which(SANDBOX_PROGRAM) is None:
            return f"{SANDBOX_PROGRAM} is not on PATH; {_SANDBOX_ADVICE}"
        if missing := [x for x in (*rules.read_paths, *rules.devices) if not os.path.exists(x)]:
            return f"{missing[0]} does not exist"
        sandbox = self._create_sandbox(rules, [], [], [])
        with tempfile.TemporaryDirectory(dir=sandbox.exchange_root) as directory:
            prefix = sandbox.create_command(Path(directory), "/")
            try:
                await _run_check([*prefix, *command], sandbox.create_environment())
            except WorkError as error:
                return f"the sandbox does not start ({error}); {_SANDBOX_ADVICE}"
        return None

    def _create_sandbox(
        self,
        rules: BundlePolicy,
        hidden_paths: list[str],
        read_paths: list[str],
        write_paths: list[Path],
    ) -> Sandbox:
        user_base, *interpreter_paths = self._interpreter_paths[rules.python]
        system_paths = [*SYSTEM_PATHS, *interpreter_paths, *rules.read_paths]
        system_paths += NETWORK_PATHS if rules.network else ()
        system_paths += ["/sys"] if rules.devices else []
        state = self._state
        # These are named apart, since a dataset's path may be the state directory itself.
        private_paths = [state.path, *state.list_private_paths()]
        mounts = (
            *find_mounts([*private_paths, *rules.hidden_paths, *hidden_paths], "hidden"),
            *find_mounts([*system_paths, *read_paths], "read"),
            *find_mounts(write_paths, "write"),
            *find_mounts(rules.devices, "device"),
        )
        return Sandbox(mounts, rules.network, user_base, state.exchange_directory.resolve())


async def _run_check(command: list[str], environment: dict[str, str] | None) -> str:
    """Return the output, or raise WorkError with the last line of the error."""
    try:
        result = await asyncio.to_thread(
            subprocess.run,
            command,
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            timeout=_CHECK_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise WorkError(getattr(error, "strerror", "timed out")) from error
    if result.returncode:
        raise WorkError(result.stderr.rstrip().rpartition("\n")[2])
    return str(result.stdout)
