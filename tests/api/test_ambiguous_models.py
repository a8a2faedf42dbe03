"""A model whose variances are unknown is refused only if that could change a published tensor."""

import numpy as np
import pytest

from lomara.protocol import routes
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import serialize_tensors
from lomara.testing.api_cluster import create_spec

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


@pytest.mark.parametrize("variance_tensors", [(), ("1",)])
async def test_declaration_is_accepted_without_a_warning(api_cluster, variance_tensors):
    reply = await api_cluster.submit(create_spec(variance_tensors=variance_tensors), MODEL)

    assert reply.code == "ok"
    assert not any("variance_tensors" in text for text in reply.json["warnings"])
