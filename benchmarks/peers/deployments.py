"""Each peer as real server and client processes on loopback. Only `flower-tls` has TLS."""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psutil

SOURCE_DIRECTORY = Path(__file__).resolve().parent
START_TIMEOUT_SECONDS = 180

_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONUNBUFFERED": "1",
    "no_proxy": "127.0.0.1,localhost",
    # glibc reuses freed memory instead of faulting in new pages, which favours the peers.
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 36),
}


class Deployment:
    warmup_round_count = 1
    server_host = "127.0.0.1"

    def __init__(self, directory: Path, base_port: int, size_mb: int, client_count: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.size_mb = size_mb
        self.client_count = client_count
        self.version_log = directory / "versions.jsonl"
        self.version_log.touch()
        self.processes: dict[str, psutil.Popen] = {}
        self.environment = os.environ | _ENVIRONMENT
        self.environment |= {"HOME": str(directory), "PEER_VERSION_LOG": str(self.version_log)}

    def start(self) -> None:
        """Start the process "server", the clients and one endless job."""
        raise NotImplementedError

    def start_process(self, name: str, command: list[object], **environment: str) -> None:
        with (self.directory / f"{name}.log").open("w") as log:
            self.processes[name] = psutil.Popen(
                list(map(str, command)),
                env=self.environment | environment,
                cwd=self.directory,
                stdout=log,
                stderr=subprocess.STDOUT,
            )

    def start_server(self, command: list[object]) -> None:
        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((self.server_host, self.base_port)) == 0

        # Binding first proves that the listener found below is this deployment's.
        socket.create_server((self.server_host, self.base_port)).close()
        self.start_process("server", command)
        self.wait_until(is_listening, "the server to listen")

    def start_client(self, index: int, command: list[object]) -> None:
        self.start_process(f"client{index}", command, PEER_CLIENT_INDEX=str(index))

    def wait_until(
        self,
        predicate: Callable[[], bool],
        description: str,
        timeout_seconds: float = START_TIMEOUT_SECONDS,
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not predicate():
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{name} exited; see {self.directory / name}.log")
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {timeout_seconds} s for {description}")
            time.sleep(0.05)


class FlowerDeployment(Deployment):
    warmup_round_count = 3  # The server's heap grows for about three rounds.

    def start(self) -> None:
        program = [sys.executable, SOURCE_DIRECTORY / "flower_app.py"]
        arguments = [f"127.0.0.1:{self.base_port}", self.size_mb, self.client_count]
        self.start_server([*program, "server", *arguments])
        for index in range(self.client_count):
            self.start_client(index, [*program, "client", *arguments])


class FlowerTlsDeployment(FlowerDeployment):
    def start(self) -> None:
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 1 "
            "-subj /CN=bench -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
        )
        subprocess.run(command.split(), cwd=self.directory, check=True)
        self.environment["PEER_TLS_DIRECTORY"] = str(self.directory)
        super().start()


class NvflareDeployment(Deployment):
    ADMIN_NAME = "admin@bench.test"
    server_name = "localhost"  # Also the host on which it listens.
    job_sources = (SOURCE_DIRECTORY / "nvflare_app.py", SOURCE_DIRECTORY / "workload.py")

    def start(self) -> None:
        sites = [f"site-{index}" for index in range(self.client_count)]
        kits = self._provision(sites)
        for index, name in enumerate([self.server_name, *sites]):
            self._configure_site(kits / name / "local", self.base_port + 1 + index)
        self.start_server(self._get_command("server", kits / self.server_name))
        for index, name in enumerate(sites):
            self.start_client(index, [*self._get_command("client", kits / name), f"uid={name}"])
        server_log = self.directory / "server.log"
        self.wait_until(
            lambda: server_log.read_text().count("New client") >= len(sites), "clients to register"
        )
        self._submit_job(kits / self.ADMIN_NAME)

    def _provision(self, sites: list[str]) -> Path:
        builders = {
            "workspace.WorkspaceBuilder": {"template_file": ["master_template.yml"]},
            "static_file.StaticFileBuilder": {"config_folder": "config", "scheme": "tcp"},
            "cert.CertBuilder": {},
            "signature.SignatureBuilder": {},
        }
        participants = [
            {"name": self.server_name, "type": "server", "fed_learn_port": self.base_port},
            {"name": self.ADMIN_NAME, "type": "admin", "role": "project_admin"},
            *({"name": name, "type": "client"} for name in sites),
        ]
        project = {
            "api_version": 3,
            "name": "bench",
            "description": "benchmark",
            "connection_security": "clear",
            "participants": [participant | {"org": "bench"} for participant in participants],
            "builders": [
                {"path": f"nvflare.lighter.impl.{name}", "args": arguments}
                for name, arguments in builders.items()
            ],
        }
        (self.directory / "project.yml").write_text(json.dumps(project))
        subprocess.run(
            [
                Path(sys.executable).with_name("nvflare"),
                "provision",
                "-p",
                "project.yml",
                "-w",
                "kits",
            ],
            env=self.environment,
            cwd=self.directory,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        return self.directory / "kits/bench/prod_00"

    def _configure_site(self, local_directory: Path, internal_port: int) -> None:
        """Keep every listener on loopback and every file inside the run's directory."""
        internal = {"scheme": "tcp", "resources": {"host": "127.0.0.1", "port": internal_port}}
        communication = {"allow_adhoc_conns": False, "internal": internal}
        (local_directory / "comm_config.json").write_text(json.dumps(communication))
        resources = json.loads((local_directory / "resources.json.default").read_text())
        if "servers" in resources:
            resources["servers"][0]["download_job_url"] = f"http://127.0.0.1:{self.base_port}/"
            storage = resources["snapshot_persistor"]["args"]["storage"]
            storage["args"]["root_dir"] = str(self.directory / "snapshots")
        else:
            resources["client"].pop("compression")
        for component in resources["components"]:
            if component["id"] == "job_manager":
                component["args"]["uri_root"] = str(self.directory / "job_store")
        (local_directory / "resources.json").write_text(json.dumps(resources))

    def _get_command(self, role: str, kit: Path) -> list[object]:
        module = f"nvflare.private.fed.app.{role}.{role}_train"
        settings = ["secure_train=true", "org=bench", "config_folder=config"]
        return [
            sys.executable,
            "-m",
            module,
            "-m",
            kit,
            "-s",
            f"fed_{role}.json",
            "--set",
            *settings,
        ]

    def create_job_configs(self) -> tuple[dict[str, object], dict[str, object]]:
        """Return the job's configurations of the server and of a client."""
        # The fastest of the polling intervals that were tried.
        poll_seconds = 0.5 if (self.size_mb, self.client_count) == (20, 8) else 1
        controller = {
            "id": "controller",
            "path": "nvflare_app.RecordingFedAvg",
            "args": {"size_mb": self.size_mb, "client_count": self.client_count},
        }
        executor = {"tasks": ["train"], "executor": {"path": "nvflare_app.SyntheticExecutor"}}
        server = {"server": {"task_request_interval": poll_seconds}, "workflows": [controller]}
        return server, {"executors": [executor]}

    def _submit_job(self, admin_kit: Path) -> None:
        from nvflare.fuel.flare_api.flare_api import new_secure_session

        job_directory = self.directory / "job"
        for name in ("config", "custom"):
            (job_directory / "app" / name).mkdir(parents=True)
        for path in self.job_sources:
            shutil.copy(path, job_directory / "app/custom")
        common = {"format_version": 2, "components": [], "np_download_chunk_size": 2 << 20}
        server, client = self.create_job_configs()
        files = {
            "app/config/config_fed_server.json": common | server,
            "app/config/config_fed_client.json": common | client,
            "meta.json": {
                "name": "bench",
                "min_clients": self.client_count,
                "deploy_map": {"app": ["@ALL"]},
            },
        }
        for name, content in files.items():
            (job_directory / name).write_text(json.dumps(content))
        session = new_secure_session(self.ADMIN_NAME, str(admin_kit))
        try:
            session.submit_job(str(job_directory))
        finally:
            session.close()


DEPLOYMENTS = {
    "flower": FlowerDeployment,
    "flower-tls": FlowerTlsDeployment,
    "nvflare": NvflareDeployment,
}
