"""The client connection and the output formats of the daily-use commands."""

import sys
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:
    from lomara.client import Client
    from lomara.protocol.api import VersionInfo

# Long enough for a leader election, and short enough for an interactive command.
RETRY_SECONDS = 8.0


def create_client(profile: Path | None) -> "Client":
    from lomara.client import Client

    return Client(profile, retry_seconds=RETRY_SECONDS)


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)


def print_result(as_json: bool, value: object, message: str) -> None:
    if as_json:
        print_json(value)
    else:
        print(escape_controls(message), flush=True)


def print_warning(message: str) -> None:
    print(f"warning: {escape_controls(message)}", file=sys.stderr)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, one line per row and never truncated, so that grep works."""
    lines = [[format_value(cell) for cell in row] for row in rows]
    if headers:
        lines.insert(0, [header.upper() for header in headers])
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(map(str.ljust, line, widths)).rstrip())


def print_fields(fields: Mapping[str, object]) -> None:
    print_table((), [(f"{name}:", value) for name, value in fields.items()])


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 1000 else f"{value:.4g}"
    if isinstance(value, Mapping):
        value = [f"{key}={format_value(item)}" for key, item in value.items()]
    if isinstance(value, list | tuple):
        return " ".join(map(format_value, value)) or "-"
    return "-" if value is None or value == "" else escape_controls(str(value))


def describe_metrics(
    means: Mapping[str, float], non_finite_counts: Mapping[str, int], prefix: str = ""
) -> dict[str, str]:
    """Mark each mean that omits reports. non_finite_counts has each name after `prefix`."""
    texts = {name: format_value(value) for name, value in means.items()}
    for key, count in non_finite_counts.items():
        if key.startswith(prefix):
            name = key.removeprefix(prefix)
            texts[name] = f"{texts[name]} ({count} not finite)" if name in texts else "not finite"
    return texts


def describe_shapes(shapes: Mapping[str, Sequence[int]]) -> str:
    return " ".join(f"{name}[{','.join(map(str, shape))}]" for name, shape in shapes.items())


def format_wall_time(wall_time: float | None) -> str:
    if wall_time is None:
        return "-"
    return datetime.fromtimestamp(wall_time, UTC).isoformat(timespec="seconds")


def format_size(byte_count: int) -> str:
    from rich.filesize import decimal

    return decimal(byte_count)


def escape_controls(text: str) -> str:
    """Escape control characters, so that another user's text cannot drive the terminal."""
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)


def label_training_means(version: "VersionInfo") -> dict[str, float]:
    """Until a version has training metrics, return those that its updates measured on its base."""
    return version.metrics or {f"base/{x}": mean for x, mean in version.base_metrics.items()}
