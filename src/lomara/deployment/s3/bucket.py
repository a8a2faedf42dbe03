"""The objects under one prefix of a bucket."""

import base64
import contextlib
import hashlib
import io
import os
import re
from collections.abc import Iterator
from datetime import datetime
from typing import Any, NamedTuple

import boto3
import botocore.config
import botocore.exceptions
import botocore.session
from boto3.exceptions import Boto3Error
from boto3.s3.transfer import TransferConfig

from lomara.protocol.errors import ErrorCode, LomaraError

_URL = re.compile(r"s3://([A-Za-z0-9][\w.-]{1,254})((?:/[^/]+)*)/?")
_DIRECTORY_BUCKET_SUFFIX = "--x-s3"
_ERROR_CODES: dict[int, ErrorCode] = {400: "invalid", 403: "forbidden", 404: "not_found"}
_CLIENT_CONFIG = botocore.config.Config(
    connect_timeout=10,
    max_pool_connections=20,  # A backup has as many threads.
    retries={"mode": "standard", "total_max_attempts": 5},
    # Several compatible stores refuse the newer checksums. Lomara's own digests cover every read.
    request_checksum_calculation="when_required",
    response_checksum_validation="when_required",
)
# Callers transfer several objects at once. Parts allow objects of over 5 GB, and short retries.
_TRANSFER_CONFIG = TransferConfig(64 << 20, multipart_chunksize=64 << 20, use_threads=False)


class StoredObject(NamedTuple):
    size: int
    modification_time: datetime  # By the store's clock.


def _create_session() -> boto3.Session:
    """Use the usual credentials, but ask an instance's metadata service only on request."""
    session = botocore.session.get_session()
    if os.environ.get("AWS_EC2_METADATA_DISABLED", "true").lower() != "false":
        session.get_component("credential_provider").remove("iam-role")
    return boto3.Session(botocore_session=session)


def _add_content_md5(params: dict[str, Any], **_: object) -> None:
    """Object Lock requires a checksum, and every store but a directory bucket accepts this one."""
    body = params["Body"]
    digest = hashlib.md5(body.read(), usedforsecurity=False).digest()
    body.seek(0)
    params["ContentMD5"] = base64.b64encode(digest).decode()


class Bucket:
    """Keys are relative to the prefix. Every method blocks, is thread-safe, and retries."""

    def __init__(self, url: str, endpoint_url: str | None) -> None:
        match = _URL.fullmatch(url)
        if match is None or {".", ".."} & set(match[2].split("/")):
            raise LomaraError("invalid", f"expected s3://BUCKET or s3://BUCKET/PREFIX, got {url!r}")
        # A forgotten variable must not send models to a provider that nobody chose.
        if not (endpoint_url and re.match(r"https?://[^/\s]", endpoint_url)):
            raise LomaraError(
                "invalid",
                f"{url} needs the store's address in --endpoint-url or AWS_ENDPOINT_URL, such as "
                f"https://s3.eu-central-1.amazonaws.com; got {endpoint_url or 'none'}",
            )
        self.url, self._name = url.rstrip("/"), match[1]
        self._prefix = f"{match[2]}/".removeprefix("/")
        with self._convert_errors(""):
            try:
                self._client = _create_session().client(
                    "s3", endpoint_url=endpoint_url, config=_CLIENT_CONFIG
                )
            except ValueError as error:
                raise LomaraError("invalid", f"{self.url}: {error}") from error
        if not self._name.endswith(_DIRECTORY_BUCKET_SUFFIX):
            for operation in ("PutObject", "UploadPart"):
                event = f"before-parameter-build.s3.{operation}"
                self._client.meta.events.register(event, _add_content_md5)

    @contextlib.contextmanager
    def _convert_errors(self, key: str) -> Iterator[None]:
        location = f"{self.url}/{key}"
        try:
            yield
        except botocore.exceptions.ClientError as error:
            status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode")
            raise LomaraError(
                _ERROR_CODES.get(status, "unavailable"), f"{location}: {error}"
            ) from error
        except botocore.exceptions.NoCredentialsError as error:
            raise LomaraError(
                "unauthenticated",
                f"{self.url} needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "
                "or AWS_SHARED_CREDENTIALS_FILE",
            ) from error
        except (botocore.exceptions.BotoCoreError, Boto3Error) as error:
            raise LomaraError("unavailable", f"{location}: {error}") from error

    def list_objects(self, directory: str) -> dict[str, StoredObject]:
        """Return those whose keys start with `directory`, by the rest of the key."""
        prefix, objects = self._prefix + directory, {}
        with self._convert_errors(directory):
            paginator = self._client.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=self._name, Prefix=prefix):
                for item in page.get("Contents", ()):
                    name = item["Key"].removeprefix(prefix)
                    objects[name] = StoredObject(item["Size"], item["LastModified"])
        return objects

    def write_object(self, key: str, content: bytes) -> None:
        with self._convert_errors(key):
            self._client.upload_fileobj(
                io.BytesIO(content), self._name, self._prefix + key, Config=_TRANSFER_CONFIG
            )

    def read_object(self, key: str) -> memoryview:
        buffer = io.BytesIO()
        with self._convert_errors(key):
            self._client.download_fileobj(
                self._name, self._prefix + key, buffer, Config=_TRANSFER_CONFIG
            )
        return buffer.getbuffer()

    def delete_object(self, key: str) -> None:
        with self._convert_errors(key):
            self._client.delete_object(Bucket=self._name, Key=self._prefix + key)

    def list_multipart_uploads(self, directory: str) -> list[tuple[str, str]]:
        """Return the rest of the key and the ID of each unfinished upload under `directory`."""
        prefix = self._prefix + directory
        with self._convert_errors(directory):
            # MinIO takes a Prefix for one object's whole key.
            pages = self._client.get_paginator("list_multipart_uploads").paginate(Bucket=self._name)
            return [
                (item["Key"].removeprefix(prefix), item["UploadId"])
                for page in pages
                for item in page.get("Uploads", ())
                if item["Key"].startswith(prefix)
            ]

    def abort_multipart_upload(self, key: str, upload_id: str) -> None:
        with self._convert_errors(key):
            self._client.abort_multipart_upload(
                Bucket=self._name, Key=self._prefix + key, UploadId=upload_id
            )
