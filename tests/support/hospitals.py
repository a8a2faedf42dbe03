"""Users and real boxes of a running cluster, which a test drives through the CLI and the SDK."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from support.agents import run_agent
from support.commands import run_lomara
from support.policies import write_policy
from support.waiting import wait_until

from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster

MODEL = {"weight": np.zeros(4, np.float32)}


class Hospital:
    """One site with its administrator, and a researcher of the tenant `lab`."""

    def __init__(self, operator: Client, directory: Path, stack: contextlib.ExitStack) -> None:
        self.name = directory.name.removeprefix("test_")[:40]
        self.operator, self.directory, self._stack = operator, directory, stack
        self.administrator = self._create_user("administrator", "site_admin", self.name)
        self.researcher = self._create_user("researcher", "member", "lab")
        self.site = self.administrator.get_site()

    def _create_user(self, name: str, role: Any, scope: str) -> Client:
        self.operator.admin.create_user(f"{name}-{self.name}", role, self.directory / name, scope)
        return self._stack.enter_context(Client(self.directory / name))

    def write_policy(self, box: str, **keys: Any) -> Path:
        return write_policy(self.directory / box, **keys)

    def start_box(self, box: str, **keys: Any) -> subprocess.Popen[bytes]:
        token = self.administrator.admin.create_site_token(self.name).token
        process = self._stack.enter_context(run_agent(self.write_policy(box, **keys), token))
        wait_until(lambda: any(x.name == box and x.is_online for x in self.site.list_boxes()))
        return process

    def submit_task(self, name: str, **keys: Any) -> list[str]:
        """Return the warnings. By default the task ends with its first update."""
        defaults = {"dataset": "data", "min_updates": 1, "target_updates": 1, "max_versions": 1}
        defaults |= {} if "bundle" in keys else {"trainer": "trainer"}
        spec = TaskSpec(
            name=name, tenant="lab", train_seconds=1, round_seconds=100, **defaults | keys
        )
        return self.researcher.submit_task(spec, MODEL).warnings

    def wait_for_task(self, name: str) -> None:
        list(self.researcher.watch_task(name, timeout_seconds=90))

    def run_command(self, user: str, *arguments: object, expected_status: int = 0) -> str:
        """Return the output, or the error of a command that is expected to fail."""
        result = run_lomara(*arguments, "--profile", self.directory / user)
        assert result.returncode == expected_status, result.stderr
        return result.stderr if expected_status else result.stdout

    def read_egress_log(self, box: str) -> list[dict[str, Any]]:
        path = self.directory / box / "lomara-agent/egress.jsonl"
        return [json.loads(line) for line in path.read_text().splitlines()]


@contextlib.contextmanager
def open_hospital(cluster: LocalCluster, directory: Path) -> Iterator[Hospital]:
    with cluster.create_client() as operator, contextlib.ExitStack() as stack:
        yield Hospital(operator, directory, stack)
        for task in operator.list_tasks():
            if task.status == "running":
                operator.cancel_task(task.name)
