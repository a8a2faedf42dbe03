from pathlib import Path

import pytest

from lomara.protocol.addresses import format_address, parse_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, TaskSpec
from lomara.runtime.files import write_file_atomically
from lomara.runtime.toml import MAX_TOML_BYTES, load_toml, save_toml

TASK_FILE = """\
name = "triage"
tenant = "emergency"
dataset = "notes"
trainer = "text"
train_seconds = 30
round_seconds = 60
min_updates = 5
"""
EXPECTED_SPEC = TaskSpec(
    name="triage",
    tenant="emergency",
    dataset="notes",
    trainer="text",
    train_seconds=30,
    round_seconds=60,
    min_updates=5,
)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    return tmp_path / "task.toml"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_byte_order_mark_and_crlf_are_accepted(path: Path, encoding: str, newline: str) -> None:
    path.write_text(TASK_FILE, encoding=encoding, newline=newline)

    assert load_toml(path, TaskSpec) == EXPECTED_SPEC


@pytest.mark.parametrize(
    ("addition", "expected"),
    [
        ("weight = 0", "key `weight`: expected a number (at least 1e-15, at most 1e+15), got 0"),
        (
            "weight = nan",
            "key `weight`: expected a number (at least 1e-15, at most 1e+15), got nan",
        ),
        ('max_leases = "3"', "key `max_leases`: expected an integer (at least 1"),
        (
            'encoding = "zip"',
            "key `encoding`: expected 'bfloat16' or 'int8' or 'native' or 'quantized', got 'zip'",
        ),
        ("max_stalenes = 1", "unknown key `max_stalenes`: expected `max_staleness`"),
        (
            "[optimizer]\nzzz = 1",
            "unknown key `optimizer.zzz`: expected one of name, learning_rate",
        ),
        ('scalars = ["auc", "f 1"]', "key `scalars[1]`: expected a name of up to 64 letters"),
        (
            'scalars = "auc"',
            "key `scalars`: expected an array of length at most 30, each item a name",
        ),
        ("[config]\nlayers = {}", "key `config.layers`: expected true or false or an integer"),
        ('optimizer = "fedadam"', "key `optimizer`: expected a table, got 'fedadam'"),
        ("weight = 1,5", "invalid TOML"),
        ("weight = " + "[" * 100_000, "invalid TOML"),
    ],
    ids=lambda value: value[:20],
)
def test_error_names_file_key_and_expected_value(path: Path, addition: str, expected: str) -> None:
    path.write_text(TASK_FILE + addition)

    with pytest.raises(LomaraError) as raised:
        load_toml(path, TaskSpec)

    assert raised.value.message.startswith(f"{path}: {expected}")


def test_missing_key_is_named(path: Path) -> None:
    path.write_text(TASK_FILE.replace("min_updates = 5", ""))

    with pytest.raises(LomaraError, match="missing key `min_updates`: expected an integer"):
        load_toml(path, TaskSpec)


@pytest.mark.parametrize(
    ("content", "expected"),
    [(TASK_FILE.encode("utf-16"), "save .* UTF-8"), (b"#" * (MAX_TOML_BYTES + 1), "at most")],
    ids=["utf-16", "oversized"],
)
def test_unreadable_content_is_refused(path: Path, content: bytes, expected: str) -> None:
    path.write_bytes(content)

    with pytest.raises(LomaraError, match=expected):
        load_toml(path, TaskSpec)


def test_saved_struct_loads_unchanged(path: Path) -> None:
    expected = OptimizerSpec(name="fedadam", learning_rate=None, momentum=0.5)

    save_toml(path, expected)

    assert load_toml(path, OptimizerSpec) == expected


def test_failed_write_leaves_no_temporary_file(path: Path) -> None:
    path.mkdir()

    with pytest.raises(IsADirectoryError):
        write_file_atomically(path, b"content")

    assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize("host", ["127.0.0.1", "::1", "node.example"])
def test_address_round_trips(host: str) -> None:
    assert parse_address(format_address(host, 443)) == (host, 443)


@pytest.mark.parametrize("address", ["", "node", "node:port", "node:70000", ":7400"])
def test_malformed_address_is_refused(address: str) -> None:
    with pytest.raises(LomaraError, match="host:port"):
        parse_address(address)
