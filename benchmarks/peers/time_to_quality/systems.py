"""Each system's servers and boxes. A box runs in its own network namespace."""

import os
import sys
import time
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import numpy as np
from deployments import Deployment, NvflareDeployment
from learning import Arrays, load_initial_arrays
from links import SERVER_HOST, get_link_mbps, get_namespace_prefix

SOURCE_DIRECTORY = Path(__file__).resolve().parent
ROUND_TIMEOUT_SECONDS = 900
# The options of each system. Lomara's are keys of its task.
SYSTEMS = {
    "lomara": {"encoding": "native"},
    "lomara-int8": {"encoding": "int8"},
    "lomara-quantized": {"encoding": "quantized"},
    "lomara-quantized-low": {"encoding": "quantized", "bits_per_parameter": 0.5},
    "flower": {},
    "nvflare": {},
    "nvflare-float16": {"quantization_type": "float16"},
    "nvflare-adaquant": {"quantization_type": "adaquant"},
}


class TrainingDeployment(Deployment):
    server_host = SERVER_HOST

    def __init__(self, directory: Path, box_count: int, seed: int, options: dict) -> None:
        super().__init__(directory, 21000, 0, box_count)
        self.seed, self.options = seed, options
        self.environment |= {"PEER_SEED": str(seed), "PEER_CLIENT_COUNT": str(box_count)}
        self.environment["no_proxy"] += f",{SERVER_HOST}"

    def start_client(self, index: int, command: list[object]) -> None:
        super().start_client(index, [*get_namespace_prefix(index), *command])

    def read_versions(self) -> Iterator[tuple[float, Arrays]]:
        """Yield each version and the time of its publication, from version 0 on."""
        for number in count():
            path = self.directory / f"version-{number}.npz"
            self.wait_until(path.exists, f"version {number}", ROUND_TIMEOUT_SECONDS)
            arrays = dict(np.load(path))
            path.unlink()
            yield float(arrays.pop("time")), arrays


class FlowerTraining(TrainingDeployment):
    def start(self) -> None:
        program = [sys.executable, SOURCE_DIRECTORY / "flower_training.py"]
        address = f"{SERVER_HOST}:{self.base_port}"
        self.start_server([*program, "server", address])
        for index in range(self.client_count):
            self.start_client(index, [*program, "client", address])


class NvflareTraining(TrainingDeployment, NvflareDeployment):
    server_name = SERVER_HOST
    job_sources = (SOURCE_DIRECTORY / "nvflare_training.py", SOURCE_DIRECTORY / "learning.py")

    def start(self) -> None:
        # By default it resends a chunk after 5 s, and no round of float32 ends at 5 Mbps.
        self.environment["NVFLARE_STREAMING_RETRY_WAIT"] = "300"
        self.environment["NVFLARE_STREAMING_RETRY_TIMEOUT"] = "900"
        super().start()

    def create_job_configs(self) -> tuple[dict[str, object], dict[str, object]]:
        controller = {
            "id": "controller",
            "path": "nvflare_training.RecordingFedAvg",
            "args": {"client_count": self.client_count},
        }
        executor = {
            "path": "nvflare_training.TrainingExecutor",
            "args": {"sends_difference": bool(self.options)},
        }
        server = {"server": {"task_request_interval": 0.5}, "workflows": [controller]}
        client = {"executors": [{"tasks": ["train"], "executor": executor}]}
        if self.options:
            package = "nvflare.app_opt.pt.quantization"
            encoder, decoder = (
                [{"tasks": ["train"], "filters": [component]}]
                for component in (
                    {"path": f"{package}.quantizer.ModelQuantizer", "args": self.options},
                    {"path": f"{package}.dequantizer.ModelDequantizer"},
                )
            )
            server |= {"task_data_filters": encoder, "task_result_filters": decoder}
            client |= {"task_data_filters": decoder, "task_result_filters": encoder}
        return server, client


class LomaraTraining(TrainingDeployment):
    """Three nodes with TLS. The peers' interpreters cannot import Lomara, so its methods do."""

    TASK_NAME = "resnet"

    def start(self) -> None:
        from msgspec import convert
        from msgspec.structs import replace

        from lomara.config import NodeSettings
        from lomara.deployment.initialize import create_cluster, plan_nodes
        from lomara.deployment.local import LocalCluster
        from lomara.protocol.tasks import TaskSpec

        nodes = [replace(node, host=SERVER_HOST) for node in plan_nodes()]
        settings = NodeSettings(listen_host=SERVER_HOST)
        directory = create_cluster(self.directory / "cluster", nodes, settings=settings)
        self.cluster = LocalCluster(directory).__enter__()
        self.client = self.cluster.create_client()
        self.environment["LOMARA_TOKEN"] = self.client.admin.create_site_token("hospital").token
        for index in range(self.client_count):
            self._start_agent(index)
        self.wait_until(self._are_boxes_online, "the boxes to connect")
        task = {
            "name": self.TASK_NAME,
            "tenant": "benchmark",
            "dataset": "images",
            "trainer": "resnet",
            "train_seconds": 2,
            "round_seconds": ROUND_TIMEOUT_SECONDS / 2,
            "min_updates": self.client_count // 2,
            "target_updates": "all",
            "retain_versions": 1000,
        }
        self.start_time = time.time()
        self.client.submit_task(convert(task | self.options, TaskSpec), load_initial_arrays())

    def _are_boxes_online(self) -> bool:
        return sum(site.online_box_count for site in self.client.list_sites()) == self.client_count

    def _start_agent(self, index: int) -> None:
        import tomli_w

        mbps = get_link_mbps(index, self.client_count)
        options = {"seed": self.seed, "box_index": index, "box_count": self.client_count}
        policy = {
            "tenants": "all",
            "capacity": {
                "slot_count": 1,
                "compute_units": 1,
                "uplink_mbps": mbps,
                "downlink_mbps": mbps,
            },
            "datasets": {
                "images": {"path": self.environment["PEER_DATA_DIRECTORY"], "options": options}
            },
            "trainers": {
                "resnet": {"entry": "lomara_training", "directory": str(SOURCE_DIRECTORY)}
            },
            "state_directory": f"box{index}",
        }
        path = self.directory / f"policy{index}.toml"
        path.write_text(tomli_w.dumps(policy))
        command = [sys.executable, "-m", "lomara", "agent", path, "--name", f"box{index}"]
        # Agents with the same cores would all pin their trainers to the first.
        cores = sorted(os.sched_getaffinity(0))
        self.start_client(index, ["taskset", "-c", cores[index % len(cores)], *command])

    def read_versions(self) -> Iterator[tuple[float, Arrays]]:
        yield self.start_time, load_initial_arrays()
        for number in count(1):
            self.wait_until(
                lambda number=number: self.client.get_version(self.TASK_NAME).number >= number,
                f"version {number}",
                ROUND_TIMEOUT_SECONDS,
            )
            publish_time = self.client.get_version(self.TASK_NAME, number).publish_wall_time
            yield publish_time, self.client.pull_model(self.TASK_NAME, number).to_numpy()


DEPLOYMENT_TYPES = {"lomara": LomaraTraining, "flower": FlowerTraining, "nvflare": NvflareTraining}
