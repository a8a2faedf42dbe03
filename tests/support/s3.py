"""A real S3 server on loopback: MinIO, which .ci/run installs."""

import contextlib
import os
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import pytest
import urllib3
from support.waiting import wait_until

from lomara.deployment.ports import PortAllocator
from lomara.runtime.children import start_child

BUCKET = "backups"


class S3Server(NamedTuple):
    endpoint_url: str
    client: Any

    def list_keys(self, prefix: str) -> set[str]:
        response = self.client.list_objects_v2(Bucket=BUCKET, Prefix=prefix)
        return {item["Key"].removeprefix(prefix) for item in response.get("Contents", ())}


def _is_ready(endpoint_url: str) -> bool:
    with contextlib.suppress(urllib3.exceptions.HTTPError):
        url = f"{endpoint_url}/minio/health/cluster"
        return urllib3.request("GET", url, retries=False, timeout=5).status == 200
    return False


@contextlib.contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    """Meanwhile, the environment gives every client its endpoint and credentials, and no others."""
    boto3 = pytest.importorskip("boto3")
    if not shutil.which("minio"):
        pytest.skip("needs MinIO")
    with contextlib.closing(PortAllocator()) as ports, pytest.MonkeyPatch.context() as patch:
        address, secret = f"127.0.0.1:{ports.allocate_range(1)}", secrets.token_hex(16)
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": secret,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }.items():
            patch.setenv(name, value)
        settings = {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": secret}
        settings |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": str(directory)}
        command = ["minio", "server", "--quiet", "--address", address, str(directory / "objects")]
        process = start_child(command, env=os.environ | settings, stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: _is_ready(f"http://{address}"), timeout=60)
            client = boto3.Session().client("s3", endpoint_url=f"http://{address}")
            client.create_bucket(Bucket=BUCKET)
            yield S3Server(f"http://{address}", client)
        finally:
            process.kill()
            process.wait()
