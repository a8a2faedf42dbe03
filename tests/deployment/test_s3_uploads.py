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


def test_upload_has_the_checksum_that_object_lock_requires(server):
    bucket, requests = Repository(f"s3://{BUCKET}/locked", server.endpoint_url).bucket, []
    events = bucket._client.meta.events
    events.register("before-send.s3.PutObject", lambda request, **_: requests.append(request))

    bucket.write_object("key", b"content")

    names = {name.lower() for name in requests[-1].headers}
    assert names & {"content-md5", "x-amz-sdk-checksum-algorithm"}


def test_prune_aborts_an_interrupted_multipart_upload(server):
    repository = Repository(f"s3://{BUCKET}/pruned", server.endpoint_url)
    blob_key = f"{BLOB_DIRECTORY}1-interrupted.{'0' * 32}"
    keys = [f"pruned/{blob_key}", f"pruned/{BLOB_DIRECTORY}foreign", f"other/{blob_key}"]
    for key in keys:
        upload_id = server.client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
        server.client.upload_part(
            Bucket=BUCKET, Key=key, UploadId=upload_id, PartNumber=1, Body=b"x"
        )
    state = ClusterState(copy_count=2)
    with repository.start_backup() as writer:
        writer.finish([encode_snapshot(state, b"")], state)

    assert repository.prune(1).warning == ""

    listings = [server.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key) for key in keys]
    assert [len(listing.get("Uploads", ())) for listing in listings] == [0, 1, 1]


def test_bucket_with_default_retention_takes_small_and_multipart_objects(server):
    server.client.create_bucket(Bucket="retained", ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}
    server.client.put_object_lock_configuration(
        Bucket="retained", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
    )
    bucket, headers = Repository("s3://retained", server.endpoint_url).bucket, []
    events = bucket._client.meta.events
    events.register(
        "before-send.s3.UploadPart", lambda request, **_: headers.append(request.headers)
    )

    for content in (b"", b"small", bytes(64 << 20) + b"last part"):
        bucket.write_object("key", content)
        assert bucket.read_object("key") == content

    assert ["Content-MD5" in item for item in headers] == [True, True]
