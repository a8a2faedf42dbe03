"""Which history a coordinator's disk belongs to. Logs of different histories are not comparable."""

from pathlib import Path
from typing import NamedTuple

from lomara.runtime.files import sync_directory, write_file_atomically

ETCD_DIRECTORY_NAME = "etcd"  # In the data directory.
_FILE_NAMES = ("history-id", "generation", "recovery-number")  # The fields of History.


class History(NamedTuple):
    """`id` and recovery_number come from one increasing sequence of at least the Unix time."""

    id: int = 0  # Of the restore or the forced recovery that began the history.
    generation: int = 0  # The number of forced recoveries that precede this log.
    recovery_number: int = 0  # Of the last recovery by which an earlier release continued it.

    @property
    def last_number(self) -> int:
        """The number of the last restore or recovery that chose this history."""
        return max(self.id, self.recovery_number)


def read_history(etcd_directory: Path) -> History:
    """Raises OSError or ValueError if a file is unreadable."""
    return History(*(_read_number(etcd_directory / name) for name in _FILE_NAMES))


def write_history(etcd_directory: Path, history: History) -> None:
    etcd_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_directory(etcd_directory.parent)
    for name, number in zip(_FILE_NAMES, history, strict=True):
        write_file_atomically(etcd_directory / name, b"%d" % number)


def _read_number(path: Path) -> int:
    try:
        return int(path.read_text())
    except FileNotFoundError:
        return 0
    except ValueError as error:
        raise ValueError(f"{path}: {error}") from error
