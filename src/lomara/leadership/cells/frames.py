"""The frames on the link between the root's leader and another cell's.

Besides the outbox's messages, a frame has reports: the present value of something, which is sent
when it changes and again on a new link. A frame leaves only after its log has committed it all.
"""

from msgspec import Struct

from lomara.core.cells.state import RoundCount
from lomara.core.updates.norm_sample import BoxNorm
from lomara.protocol.values import Record
from lomara.scheduling.cluster_fleet import KnownBoxes
from lomara.scheduling.division import FleetSample


class JobSupply(Record):
    """What one cell's online boxes could give a job."""

    slot_count: float  # If no other job ran, and it had no max_leases.
    eligible_count: int
    offering_count: float  # It includes the boxes that are too slow.
    lag_seconds: float  # Behind its part of the entitlement.
    running_slot_count: float = 0.0  # Without the suspended leases.


class JobReport(Record):
    count: RoundCount
    supply: JobSupply | None  # None until the cell's scheduler has planned the job.
    reserved_lease_count: int = 0  # With max_leases: the most leases that the cell may hold now.
    usable_lease_count: int = 0  # An estimate of those that it could hold.
    running_count: int | None = None  # Release 0.5.0 reports neither this nor the next.
    evaluation_count: int = 0  # The boxes that evaluate the job, or only wait for a lease to do so.

    def get_running_count(self) -> int:
        return self.reserved_lease_count if self.running_count is None else self.running_count


class NormReport(Record):
    """The part of a cell's NormSample whose names hash to less than `fraction`."""

    task_ids: tuple[str, ...]
    fraction: float
    boxes: dict[str, BoxNorm]


class CellReports(Struct, omit_defaults=True):
    """By job name, what has changed in a cell."""

    applied_sequence: int  # Of the last message that all of the cell's reports reflect.
    usable_slot_count: float  # That all jobs together could use.
    jobs: dict[str, JobReport] = {}
    norms: dict[str, NormReport] = {}
    fleet: FleetSample | None = None
    known_boxes: KnownBoxes | None = None


class CellFrame(Struct, omit_defaults=True):
    time: float  # The sender's cluster time.
    applied_sequence: int  # Of the receiver's messages.
    first_sequence: int  # Of messages[0].
    messages: list[bytes] = []
    reports: CellReports | None = None  # To the root.
    counts: dict[str, RoundCount] = {}  # From the root, by job name: those of all other cells.
