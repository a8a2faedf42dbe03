"""What a trial finds."""

from msgspec import Struct


class TrialVersion(Struct):
    number: int
    metrics: dict[str, float] = {}  # From training, as in a VersionInfo.
    evaluation: dict[str, float] = {}
    arrays: dict[str, object] = {}  # The sums over the boxes, as nested lists.
    non_finite_names: list[str] = []  # Of the scalars that a mean omits on some box.
    base_metrics: dict[str, float] = {}  # The means of its updates that measure the version before.


class TrialReport(Struct):
    versions: list[TrialVersion]
    train_seconds: float | None  # The median lease's, without the import. None: nothing trained.
    import_seconds: float
    memory_mb: int  # The largest sample of any trainer's resident memory, without mapped files.
    update_bytes: dict[str, int]  # Of one update, by encoding.
    warnings: list[str]
