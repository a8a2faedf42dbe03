"""The layout against which a worker checks a version's updates."""

from collections import OrderedDict
from types import SimpleNamespace
from unittest import mock

import numpy as np

from lomara.aggregator.context import WorkerContext
from lomara.protocol.patches import VersionPatch
from lomara.protocol.tensors import serialize_tensors
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ThreadPool


def create_ticket(version, base_versions):
    patches = [VersionPatch(Blob("", "", 0, []), f"1-{number}", "") for number in base_versions]
    return SimpleNamespace(model=Blob(f"1-{version}", "", 0, []), job="job", patches=patches)


async def test_worker_loads_a_model_only_if_no_patch_leads_from_a_known_one():
    context = WorkerContext.__new__(WorkerContext)
    context.layouts, context.memory_cache = OrderedDict(), {}
    context.compute_threads = ThreadPool("compute", 1)
    context.blobs = mock.AsyncMock()
    context.blobs.load.return_value = serialize_tensors({"weight": np.ones(3)})

    for version, base_versions in [(0, []), (2, [0, 1]), (3, [2]), (5, [4])]:
        layout = await context.load_layout(create_ticket(version, base_versions))
        assert list(layout.tensors) == ["weight"]

    assert [call.args[0].id for call in context.blobs.load.call_args_list] == ["1-0", "1-5"]
    context.compute_threads.close()
