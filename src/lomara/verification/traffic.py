"""The bytes that boxes sent and received, against the float32 sizes of their models."""

from dataclasses import dataclass

from lomara.verification.run import Run


@dataclass
class Traffic:
    """Of the leases that ended before the drain, except download_mb."""

    upload_mb: float = 0.0  # Of complete uploads.
    uploaded_model_mb: float = 0.0  # Their update_mb.
    download_mb: float = 0.0  # Of every lease.
    first_download_mb: float = 0.0  # Its part in each box's first lease of a task.
    later_download_mb: float = 0.0
    later_model_mb: float = 0.0  # The update_mb of the complete uploads after a first download.

    @property
    def upload_fraction(self) -> float | None:
        return self.upload_mb / self.uploaded_model_mb if self.uploaded_model_mb else None

    @property
    def download_fraction(self) -> float | None:
        """Leases without an update download too, so it is above 1 for whole models."""
        return self.later_download_mb / self.later_model_mb if self.later_model_mb else None


def measure_traffic(run: Run) -> Traffic:
    traffic = Traffic()
    holders: dict[str, set[str]] = {name: set() for name in run.tasks}  # The boxes, by task.
    for lease in run.leases.values():
        task = run.tasks[lease.start.tasks[0]]
        download_mb = task.update_mb if lease.download_bytes is None else lease.download_bytes / 1e6
        traffic.download_mb += download_mb
        is_uploaded = lease.outcome == "uploaded" and lease.end_time <= run.end.time
        if is_uploaded:
            size = lease.upload_bytes
            traffic.upload_mb += task.mean_upload_mb if size is None else size / 1e6
            traffic.uploaded_model_mb += task.update_mb
        if lease.start.box not in holders[task.task]:
            traffic.first_download_mb += download_mb
            holders[task.task].add(lease.start.box)
        elif lease.end_time <= run.end.time:
            traffic.later_download_mb += download_mb
            traffic.later_model_mb += task.update_mb * is_uploaded
    return traffic
