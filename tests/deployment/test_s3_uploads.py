"""The headers of uploads to a real S3 server, and uploads that were interrupted."""

import pytest
from support.s3 import BUCKET, run_s3_server

from lomara.core.state import ClusterState
from lomara.leadership.formats import encode_snapshot

pytest.importorskip("boto3")

from lomara.deployment.s3.repository import BLOB_DIRECTORY, Repository

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="13.14")
def test_upload_has_the_checksum_that_object_lock_requires(server):
    bucket, requests = Repository(f"s3://{BUCKET}/locked", server.endpoint_url).bucket, []
    events = bucket._client.meta.events
    events.register("before-send.s3.PutObject", lambda request, **_: requests.append(request))

    bucket.write_object("key", b"content")

    names = {name.lower() for name in requests[-1].headers}
    assert names & {"content-md5", "x-amz-sdk-checksum-algorithm"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="13.14")
def test_prune_aborts_an_interrupted_multipart_upload(server):
    repository = Repository(f"s3://{BUCKET}/pruned", server.endpoint_url)
    key = f"pruned/{BLOB_DIRECTORY}interrupted"
    upload_id = server.client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
    server.client.upload_part(Bucket=BUCKET, Key=key, UploadId=upload_id, PartNumber=1, Body=b"x")
    state = ClusterState(copy_count=2)
    with repository.start_backup() as writer:
        writer.finish([encode_snapshot(state, b"")], state)

    repository.prune(1)

    assert server.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key).get("Uploads", []) == []
