"""What a lease's trainer process runs: installed code, or a bundle in its sandbox."""

import asyncio
import contextlib
import logging
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from lomara.agent.site.bundles import BundleCache
from lomara.agent.site.frozen import get_frozen_path
from lomara.agent.site.mounts import Access, plan_file_system
from lomara.agent.site.paths import PathResolver, ResolvedPath
from lomara.agent.site.policy import BundlePolicy, Policy, TrainerPolicy, encode_settings
from lomara.agent.site.sandbox import (
    NETWORK_PATHS,
    SANDBOX_PROGRAM,
    SYSTEM_PATHS,
    Sandbox,
    list_python_path,
)
from lomara.agent.site.state_mounts import find_mount_error
from lomara.agent.site.storage import StateDirectory
from lomara.agent.work import WorkError
from lomara.protocol.box import Grant
from lomara.protocol.eligibility import get_bundle_key

logger = logging.getLogger(__name__)

_CHECK_TIMEOUT_SECONDS = 120.0
_SANDBOX_ADVICE = "bundles need the package bubblewrap and unprivileged user namespaces"
# Prints an _Interpreter.
_PRINT_INTERPRETER_PATHS = """
import json, os, site, sys, lomara.agent.training.execution
prefixes = {sys.prefix, sys.base_prefix}
paths = [os.path.join(p, name) for p in prefixes for name in ("bin", "lib", "lib64", "pyvenv.cfg")]
paths += [sys.executable, sys._base_executable, *lomara.__path__]
libraries = {*site.getsitepackages(), site.getusersitepackages()}
paths += [p for p in sys.path if p in libraries or os.path.isfile(p)]
others = [p for p in sys.path if not any(f"{p}/".startswith(f"{path}/") for path in paths)]
print(json.dumps([site.getuserbase(), sorted(paths), list(filter(os.path.isabs, others))]))
"""
# The suffixes of modules, and of the metadata and shared libraries that pip installs beside them.
_CODE_SUFFIXES = (".py", ".pyc", ".so", ".dist-info", ".egg-info", ".libs")
# In a RECORD file, the first two components of the path of a module or a shared library.
_RECORDED_CODE_PATTERN = re.compile(rb"^(?=[^,\n]*\.(?:py|so[.\d]*),)(\w+/\w[^/,\n]*)", re.M)


class _Interpreter(msgspec.Struct, array_like=True):
    user_base: str
    installed_paths: list[str]
    import_directories: list[str]  # From PYTHONPATH and .pth files. They may hold more than code.


@dataclass(frozen=True)
class Program:
    """Processes of equal programs are interchangeable."""

    log_name: str
    trainer: TrainerPolicy
    sandbox: Sandbox | None = None
    task_directories: dict[str, Path] = field(default_factory=dict, compare=False)  # By task name.
    dataset_settings: str = field(default="", compare=False)  # Its name, path and options.
    private_tasks: tuple[Path, ...] = ()  # A private task's bundle shares no process with another.
    visible_devices: tuple[str, ...] | None = None  # As in DeviceAssignment.


class Programs:
    def __init__(self, state: StateDirectory) -> None:
        self.bundle_cache = BundleCache(state.bundle_directory)
        self._state = state
        self._interpreters: dict[str, _Interpreter] = {}
        self.path_resolver = PathResolver()  # For the datasets.
        # By the lease's dataset, whose mount may hang. That must not use up the event loop's
        # default threads, or delay another dataset's leases.
        self._executors: dict[str | None, ThreadPoolExecutor] = {}
        self._executor_key: object = None
        self._can_share_sandboxes = False  # Whether a running sandbox can get another task's files.

    async def prepare_program(self, grant: Grant, policy: Policy) -> tuple[Program, list[Path]]:
        """Return the program and each member's state directory."""
        directories = self._state.prepare_task_directories(grant)
        by_task = {x.task: path for x, path in zip(grant.members, directories, strict=True)}
        settings = encode_settings((grant.dataset, policy.datasets[grant.dataset]))
        if (digest := grant.bundle) is None:
            trainer = policy.trainers[grant.trainer]
            return Program(grant.trainer, trainer, None, by_task, settings), directories
        rules = policy.bundles
        assert rules is not None
        code_directory, entry = await self.bundle_cache.fetch_bundle(digest, not rules.sandbox)
        directories = [directory.resolve() for directory in directories]
        trainer = TrainerPolicy(
            entry=entry, directory=str(code_directory.resolve()), python=rules.python
        )
        log_name = f"bundle-{get_bundle_key(digest)}-{grant.dataset}"
        private_tasks = tuple(directories) if grant.privacy else ()
        program = Program(log_name, trainer, None, by_task, settings, private_tasks=private_tasks)
        if not rules.sandbox:
            return program, directories
        data_path = policy.datasets[grant.dataset].path
        hidden_paths = [item.path for item in policy.datasets.values() if item.path]
        read_paths = [trainer.directory]
        if frozen_path := get_frozen_path(self._state.cache, grant):
            read_paths.append(str(frozen_path.parent))
        state_root = self._state.task_root.resolve()
        is_shared = self._can_share_sandboxes and not private_tasks
        # A site may have linked a task's directory to another disk.
        if is_shared and all(directory.is_relative_to(state_root) for directory in directories):
            sandbox = await self._create_sandbox(rules, hidden_paths, data_path, read_paths, [])
            sandbox = replace(sandbox, state_root=state_root)
        else:
            sandbox = await self._create_sandbox(
                rules, hidden_paths, data_path, read_paths, directories
            )
        return replace(program, sandbox=sandbox), directories

    async def find_bundle_error(self, rules: BundlePolicy) -> str | None:
        """Return why no bundle could run under `rules`."""
        command = [rules.python, "-P", "-c", _PRINT_INTERPRETER_PATHS]
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join(list_python_path())}
        try:
            line = (await _run_check(command, environment)).splitlines()[-1]
            self._interpreters[rules.python] = msgspec.json.decode(line, type=_Interpreter)
        except (WorkError, msgspec.DecodeError, IndexError) as error:
            return f"{rules.python} cannot import lomara: {error}"
        if not rules.sandbox:
            return None
        if shutil.which(SANDBOX_PROGRAM) is None:
            return f"{SANDBOX_PROGRAM} is not on PATH; {_SANDBOX_ADVICE}"
        paths = (*rules.read_paths, *rules.devices)
        if missing := [x for x in paths if not await asyncio.to_thread(os.path.exists, x)]:
            return f"{missing[0]} does not exist"
        sandbox = await self._create_sandbox(rules, [], None, [], [])
        with tempfile.TemporaryDirectory(dir=sandbox.exchange_root) as directory:
            prefix = sandbox.create_command(Path(directory), "/")
            try:
                await _run_check([*prefix, *command], sandbox.create_environment())
            except WorkError as error:
                return f"the sandbox does not start ({error}); {_SANDBOX_ADVICE}"
        if mount_error := await find_mount_error(sandbox, rules.python):
            logger.warning("each task of a bundle needs its own process: %s", mount_error)
        self._can_share_sandboxes = mount_error is None
        return None

    async def _create_sandbox(
        self,
        rules: BundlePolicy,
        hidden_paths: list[str],
        data_path: str | None,
        read_paths: list[str],
        write_paths: list[Path],
    ) -> Sandbox:
        resolved_paths = await self.path_resolver.resolve_paths(hidden_paths)
        # A thread may be blocked on a path that the policy no longer has.
        if (key := (rules, resolved_paths)) != self._executor_key:
            self._executors, self._executor_key = {}, key
        executor = self._executors.setdefault(data_path, ThreadPoolExecutor(1))
        read_paths = [*read_paths, *filter(None, [data_path])]
        return await asyncio.get_running_loop().run_in_executor(
            executor, self._plan_sandbox, rules, resolved_paths, read_paths, write_paths
        )

    def _plan_sandbox(
        self,
        rules: BundlePolicy,
        hidden_paths: list[ResolvedPath],
        read_paths: list[str],
        write_paths: list[Path],
    ) -> Sandbox:
        interpreter = self._interpreters[rules.python]
        system_paths = [*SYSTEM_PATHS, *interpreter.installed_paths]
        real_paths = [Path(os.path.realpath(path)) for path in rules.hidden_paths]
        real_paths += [path.real_path for path in hidden_paths]
        system_paths += _list_modules(interpreter.import_directories, real_paths)
        system_paths += NETWORK_PATHS if rules.network else ()
        system_paths += ["/sys"] if rules.devices else []
        state = self._state
        # These are named apart, since a dataset's path may be the state directory itself.
        private_paths = [state.path, *state.list_private_paths()]
        groups: list[tuple[Sequence[str | Path | ResolvedPath], Access]] = [
            (system_paths, "read"),
            ([*private_paths, *rules.hidden_paths, *hidden_paths], "hidden"),
            ([*rules.read_paths, *read_paths], "read"),
            (write_paths, "write"),
            (rules.devices, "device"),
        ]
        accesses = [(path, access) for paths, access in groups for path in paths]
        exchange_root = state.exchange_directory.resolve()
        exchange_root.mkdir(mode=0o700, exist_ok=True)
        file_system = plan_file_system(accesses, exchange_root)
        return Sandbox(file_system, rules.network, interpreter.user_base, exchange_root)


def _list_modules(directories: list[str], real_hidden_paths: list[Path]) -> list[str]:
    """Return the modules and packages of the `directories` that are outside real_hidden_paths."""
    return [
        str(path)
        for directory in directories
        if not any(map(Path(os.path.realpath(directory)).is_relative_to, real_hidden_paths))
        for path in sorted(_find_code_paths(Path(directory)))
    ]


def _find_code_paths(directory: Path) -> set[Path]:
    """Only an installer's record tells a namespace package from a directory of data."""
    paths = {
        path
        for path in directory.glob("*")
        if path.name.endswith(_CODE_SUFFIXES) or os.path.exists(path / "__init__.py")
    }
    names: set[bytes] = set()
    for record_path in directory.glob("*.dist-info/RECORD"):
        with contextlib.suppress(OSError):  # The package is being replaced.
            names.update(_RECORDED_CODE_PATTERN.findall(record_path.read_bytes()))
    recorded_paths = (directory / os.fsdecode(name) for name in names)
    return paths | {path for path in recorded_paths if path.parent not in paths}


async def _run_check(command: list[str], environment: dict[str, str]) -> str:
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
