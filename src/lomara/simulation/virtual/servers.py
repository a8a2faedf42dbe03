"""What the servers of a virtual run can take."""

import math
from dataclasses import asdict, dataclass

from lomara.leadership.credits import UNLIMITED_CREDITS
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import Credits
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.simulation.virtual.worker import WORKER_INFO


@dataclass(frozen=True)
class ServerCapacity:
    """Totals of all workers, with rates per real second. None is no limit."""

    spool_gb: float | None = None
    mbps: float | None = None  # Each way.
    leases_per_second: float | None = None

    def __post_init__(self) -> None:
        for key, value in asdict(self).items():
            if value is not None and not 0 < value < math.inf:
                option = f"--server-{key.replace('_', '-')}"
                raise LomaraError("invalid", f"{option} must be a positive number, got {value}")

    def get_spool_bytes(self) -> int:
        return int(min((self.spool_gb or math.inf) * 1e9, WORKER_INFO.spool_bytes))

    def create_credits(self, time_scale: float) -> Credits:
        """Return the credits per workload second."""
        return Credits(
            (self.leases_per_second or math.inf) / time_scale,
            2 * (self.mbps or math.inf) * BYTES_PER_MEGABIT / time_scale,
            UNLIMITED_CREDITS.aggregation_count,
        )
