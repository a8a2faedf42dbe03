"""Policy files for real agents."""

from pathlib import Path
from typing import Any

import tomli_w

# Stands for patient data: it is the content of every test dataset.
MARKER = "PATIENT-7f3a9c51e2"
CAPACITY = {"slot_count": 2, "compute_units": 2, "uplink_mbps": 900, "downlink_mbps": 900}


def write_policy(
    directory: Path, entry: str = "trainers", options: dict[str, Any] | None = None, **keys: Any
) -> Path:
    directory.mkdir(exist_ok=True)
    (directory / "samples.txt").write_text(MARKER)
    policy = {
        "tenants": "all",
        "capacity": CAPACITY,
        "datasets": {"data": {"path": "samples.txt", "options": options or {}}},
        "trainers": {"trainer": {"entry": entry, "directory": str(Path(__file__).parent)}},
        **keys,
    }
    path = directory / "policy.toml"
    path.write_text(tomli_w.dumps(policy))
    return path
