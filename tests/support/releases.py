"""The source of release 0.5.0, from the repository's history."""

import subprocess
from pathlib import Path

import pytest

RELEASE_COMMIT = "e8f5b8d"


def extract_release(output_directory: Path) -> Path:
    """Return the directory to put in PYTHONPATH."""
    command = ["git", "archive", RELEASE_COMMIT, "src"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if archive.returncode:
        pytest.skip(f"this checkout has no history with commit {RELEASE_COMMIT}")
    output_directory.mkdir()
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive.stdout, check=True)
    return output_directory / "src"
