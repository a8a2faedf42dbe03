"""A model whose variances are unknown is refused only if that could change a published tensor."""

import re

import numpy as np
import pytest

from api.cluster import create_spec
from lomara.protocol import routes
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import serialize_tensors

MODEL = bytes(serialize_tensors({"0": np.zeros(4, np.float32), "1": np.ones(4, np.float32)}))


@pytest.mark.parametrize(
    "keys",
    [
        {"max_versions": 2},
        {"max_staleness": 0, "encoding": "int8"},
        {"max_staleness": 0, "optimizer": OptimizerSpec(learning_rate=0.5)},
    ],
)
async def test_model_is_refused_if_its_variances_matter(api_cluster, keys):
    reply = await api_cluster.submit(create_spec(**keys), MODEL)

    assert reply.code == "invalid" and "variance_tensors" in reply.json["message"]


@pytest.mark.parametrize(
    ("keys", "refused_changes", "accepted_changes"),
    [
        ({"max_staleness": 0}, {"max_staleness": 1}, {"max_versions": 9}),
        ({"max_staleness": 0}, {"optimizer": {"name": "fedadam"}}, {"min_updates": 2}),
        ({"max_versions": 1}, {"max_versions": 2}, {"max_versions": 2, "max_staleness": 0}),
    ],
)
async def test_plain_mean_of_fresh_updates_needs_no_declaration(
    api_cluster, keys, refused_changes, accepted_changes
):
    assert (await api_cluster.submit(create_spec(**keys), MODEL)).code == "ok"

    reply = await api_cluster.call(routes.UPDATE_TASK, {"changes": refused_changes}, task="xray")
    assert reply.code == "conflict" and "variance_tensors" in reply.json["message"]
    reply = await api_cluster.call(routes.UPDATE_TASK, {"changes": accepted_changes}, task="xray")
    assert reply.code == "ok"


@pytest.mark.parametrize(
    ("values", "keys", "expected"),
    [
        ([1, 0, 0, 1], {}, r'tensors \["3"\].*variance_tensors = \["3"\]'),
        ([0, 1, 0], {}, r'tensors \["1"\].*variance_tensors = \[\]'),
        ([0, 0, 1, 0, 0, 1], {}, r'tensors \["2", "5"\].*variance_tensors = \["5"\]'),
        ([1, 0, 0, 1], {"variance_tensors": ("3",)}, None),
        ([1, 0], {}, None),
    ],
    ids=["keras_batch_norm", "layer_norm_after_bias", "both", "declared", "layer_norm"],
)
async def test_submission_names_the_tensors_that_only_their_order_classifies(
    api_cluster, values, keys, expected
):
    tensors = {str(index): np.full(4, value, np.float32) for index, value in enumerate(values)}

    reply = await api_cluster.submit(create_spec(**keys), bytes(serialize_tensors(tensors)))

    warnings = [text for text in reply.json["warnings"] if "variance_tensors" in text]
    assert len(warnings) == (expected is not None)
    assert all(re.search(expected, text) for text in warnings)
