import io
import stat
import warnings
import zipfile

import pytest

from lomara.client.bundles import read_directory
from lomara.protocol.bundles import (
    MAX_BUNDLE_BYTES,
    compute_bundle_digest,
    pack_bundle,
    unpack_bundle,
    unpack_verified_bundle,
)
from lomara.protocol.errors import LomaraError

FILES = {"trainer.py": b"import layers.dense\n", "layers/dense.py": b"SIZE = 1\n"}


def create_archive(*members):
    buffer = io.BytesIO()
    with warnings.catch_warnings(action="ignore"), zipfile.ZipFile(buffer, "w") as archive:
        for member, content in [*FILES.items(), *members]:
            archive.writestr(member, content, zipfile.ZIP_DEFLATED)
    return buffer.getvalue()


def create_link(name):
    member = zipfile.ZipInfo(name)
    member.external_attr = (stat.S_IFLNK | 0o777) << 16
    return member


def test_digest_depends_only_on_the_reviewable_files(tmp_path):
    ignored = [(".env", b"x"), ("__pycache__/trainer.pyc", b"x"), ("__MACOSX/._trainer.py", b"x")]
    for name, content in [*FILES.items(), *ignored, ("venv/pyvenv.cfg", b"")]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)

    assert read_directory(tmp_path) == unpack_bundle(create_archive(*ignored)) == FILES
    # Approvals name this digest, so it must not change between releases or platforms.
    assert compute_bundle_digest(pack_bundle(dict(reversed(FILES.items())))) == (
        "e37c3b41a7abbe7b1078aa42becb584ca1f9c4eecf38f7c1efe3781f42a85506"
    )


@pytest.mark.parametrize(
    ("member", "content", "expected_text"),
    [
        ("../outside.py", b"", "relative path"),
        ("/absolute.py", b"", "relative path"),
        ("layers\\dense.py", b"", "relative path"),
        ("a\x1b[2K.py", b"", "relative path"),
        ("trainer.py", b"other", "appears twice"),
        ("Trainer.py", b"other", "collides"),
        ("trainer.py/inner.py", b"", "collides"),
        (create_link("link"), b"trainer.py", "link"),
        ("bundle.toml", b'entry = "missing:train"', "no missing.py"),
        ("bundle.toml", b'entri = "trainer"', "expected `entry`"),
        pytest.param("zeros", bytes(MAX_BUNDLE_BYTES), "at most", id="too-large"),
    ],
)
def test_unsafe_archive_is_refused(member, content, expected_text):
    with pytest.raises(LomaraError, match=expected_text):
        unpack_bundle(create_archive((member, content)))


def test_damaged_archive_is_refused():
    archive = create_archive()
    for index in range(len(archive)):
        damaged = archive[:index] + bytes([archive[index] ^ 0xFF]) + archive[index + 1 :]
        with pytest.raises(LomaraError, match="expected"):
            unpack_verified_bundle(damaged, compute_bundle_digest(archive))
        try:
            assert unpack_bundle(damaged).items() <= FILES.items()
        except LomaraError as error:
            assert error.code in ("invalid", "too_large")


def test_directory_with_a_link_or_a_private_key_is_refused(tmp_path):
    (tmp_path / "identity.key").write_text("-----BEGIN PRIVATE KEY-----\n")
    with pytest.raises(LomaraError, match="private key"):
        read_directory(tmp_path)
    (tmp_path / "identity.key").unlink()
    (tmp_path / "link").symlink_to(tmp_path)
    with pytest.raises(LomaraError, match="link"):
        read_directory(tmp_path)


KEY_TEXT = f"-----BEGIN EC PRIVATE KEY-----\n{'A' * 64}\n-----END EC PRIVATE KEY-----\n"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize(
    "text",
    [
        "\r\n" + KEY_TEXT.replace("\n", "\r\n"),
        "Bag Attributes\n    localKeyID: 01\n" + KEY_TEXT,
        "\n" + KEY_TEXT.replace("\n", "\nProc-Type: 4,ENCRYPTED\n\n", 1),
        f"KEY = {KEY_TEXT!r}",
    ],
)
def test_private_key_is_refused_however_it_is_saved(tmp_path, text, encoding):
    (tmp_path / "file").write_bytes(text.encode(encoding))

    with pytest.raises(LomaraError, match="private key"):
        read_directory(tmp_path)


def test_code_that_names_a_key_header_is_accepted(tmp_path):
    (tmp_path / "parser.py").write_text('HEADER = "-----BEGIN PRIVATE KEY-----"\nsize: int = 1\n')

    assert list(read_directory(tmp_path)) == ["parser.py"]
