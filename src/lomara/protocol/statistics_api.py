"""The HTTP API's datasets, the sums of a version's arrays, and the tasks' results."""

from msgspec import Struct

from lomara.protocol.api import TaskChange, VersionInfo
from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.box import PrivacyRules
from lomara.protocol.tasks import TaskSpec, TaskStatus
from lomara.protocol.values import Name


class DatasetQuery(Struct, forbid_unknown_fields=True):
    tenant: Name | None = None  # None: a member's own, and otherwise any.


class DatasetOffer(Struct):
    """Boxes of one site that offer a dataset on the same terms."""

    dataset: str
    site: str
    trainers: list[str]
    runs_bundles: bool  # Those that the site approves.
    scalars: list[str] | None  # Those that its policy allows. None: its agent does not say.
    arrays: ArrayShapes  # Besides those of approved bundles.
    min_array_count: int
    privacy: PrivacyRules | None
    box_count: int = 0
    available_count: int = 0  # Online, and at a site that is neither paused nor outside its hours.


class DatasetList(Struct):
    offers: list[DatasetOffer]


class ArrayQuery(Struct, forbid_unknown_fields=True):
    by_site: bool = True


class SummedArray(Struct):
    values: list[float]  # In row-major order.
    box_count: int  # Of the boxes that sent it.
    sample_count: int


class ArraySums(Struct):
    box_count: int  # Of the boxes that have evaluated the version, with or without arrays.
    arrays: dict[str, SummedArray]  # Those that any of them sent.


class VersionArrays(Struct):
    task: str
    version: int
    shapes: ArrayShapes
    evaluation_box_count: int  # The task's key.
    total: ArraySums
    sites: dict[str, ArraySums]  # Without the sites whose min_boxes forbids results of their own.


class TaskResult(Struct, kw_only=True):
    """What a comparison needs of a task. The other fields are as in TaskDetail."""

    name: str
    status: TaskStatus
    spec: TaskSpec
    latest: VersionInfo
    best: VersionInfo | None
    undecided_versions: list[int]
    panel_site_counts: dict[str, int]
    changes: list[TaskChange] = []
    # By the numbers of `latest` and `best`: how many boxes of each site are in its means.
    site_counts: dict[int, dict[str, int]] = {}
    has_mixed_settings: bool = False  # It only evaluates, and has results of several revisions.
    incomparable_versions: list[int] = []


class TaskResultList(Struct):
    tasks: list[TaskResult]
