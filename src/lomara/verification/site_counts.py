"""Whether a set of updates meets its task's min_sites."""

from collections.abc import Iterable

from lomara.verification.run import LeaseRecord, Run


def has_min_sites(run: Run, task: str, leases: Iterable[LeaseRecord | None]) -> bool:
    min_sites = run.tasks[task].min_sites
    if min_sites <= 1:
        return True
    boxes = {lease.start.box for lease in leases if lease and lease.sample_count != 0}
    return len({box.site for box in run.declarations if box.box in boxes}) >= min_sites
