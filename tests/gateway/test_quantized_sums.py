"""Real gateways and workers with `quantized` updates: what they accept, and what leaves a site."""

import asyncio

import numpy as np
import pytest
from support.gateways import submit_task
from support.quantized import decode_stream
from support.waiting import wait_until

from lomara.protocol.tensors import view_tensors
from lomara.protocol.tensors.clipping import iterate_clipped_parts
from lomara.protocol.tensors.layout import parse_layout
from lomara.protocol.tensors.quantized import MAGIC, STREAM_HEADER, read_declared_norm
from lomara.protocol.tensors.quantizer import create_update_quantizer

pytestmark = pytest.mark.slow

MODEL = {
    "weight": np.zeros(300_000, np.float32),
    "norm.running_mean": np.zeros(50, np.float32),
    "count": np.array(5),
}
SAMPLE_COUNTS = (10, 20, 70)
KEYS = {"encoding": "quantized", "bits_per_parameter": 0.25, "min_updates": 3, "target_updates": 3}


def create_delta(seed):
    generator = np.random.default_rng(seed)
    return {
        "weight": generator.standard_normal(300_000, np.float32),
        "norm.running_mean": generator.standard_normal(50, np.float32),
        "count": np.array(10 * seed),
    }


def encode_delta(box, delta, sample_count=10):
    quantization, base = box.grant.quantization, view_tensors(box.model)
    quantizer = create_update_quantizer(
        box.model,
        {name: base[name] + delta[name] for name in base},
        {"norm.running_mean"},
        allows_strides=not quantization.min_bits_per_parameter,
    )
    return quantizer.encode(quantization.compute_bits(sample_count), quantization.max_bytes)


def average_deltas(deltas, name):
    return np.average([delta[name] for delta in deltas], axis=0, weights=SAMPLE_COUNTS)


async def start_boxes(create_box, site):
    boxes = [await create_box(site, index) for index in range(3)]
    for box in boxes:
        await box.connect()
    for box in boxes:
        await box.start_lease()
    return boxes


async def pull_first_version(client, task):
    await asyncio.to_thread(wait_until, lambda: client.get_version(task).number)
    return client.pull_model(task, 1).to_numpy()


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_gateway_forwards_updates_without_loss(
    client, start_gateway, create_box, is_restarted
):
    site = f"forward-{is_restarted}".lower()
    gateway = start_gateway(site)
    submit_task(client, site, MODEL, **KEYS)
    boxes = await start_boxes(create_box, site)
    streams = [encode_delta(box, create_delta(seed)) for seed, box in enumerate(boxes)]

    for box, stream, count in zip(boxes, streams, SAMPLE_COUNTS, strict=True):
        if is_restarted and box is boxes[2]:
            await asyncio.to_thread(wait_until, lambda: gateway.count_held_updates() == 2)
            gateway.kill()
            await asyncio.to_thread(wait_until, lambda: not gateway.get_status().worker_count)
            await asyncio.to_thread(gateway.start)
            await box.connect(running=(box.grant.lease,))
        await box.upload_body(stream, count)

    tensors = await pull_first_version(client, site)
    decoded = [decode_stream(stream, MODEL) for stream in streams]
    for name, base in MODEL.items():
        np.testing.assert_allclose(tensors[name], base + average_deltas(decoded, name), atol=1e-5)
    sent_bytes = sum(record["size"] for record in gateway.read_egress_log())
    assert sent_bytes <= sum(len(stream) + 12 for stream in streams) < 300_000 / 8


async def test_cluster_stores_forwarded_updates_without_expanding_them(
    client, start_gateway, create_box
):
    start_gateway("packed", hold_seconds=0)
    submit_task(client, "packed", MODEL, **KEYS)
    boxes = await start_boxes(create_box, "packed")

    def count_stored_bytes():
        return sum(node.blob_bytes for node in client.get_status().nodes)

    stream, initial_bytes = encode_delta(boxes[0], create_delta(0)), count_stored_bytes()
    await boxes[0].upload_body(stream, 10)

    await asyncio.to_thread(wait_until, lambda: client.get_task("packed").acknowledged_count)
    assert count_stored_bytes() - initial_bytes < 4 * len(stream) < 300_000


async def test_sum_of_min_sum_size_is_small_and_shows_no_member(client, start_gateway, create_box):
    gateway = start_gateway("pooled", min_sum_size=3)
    submit_task(client, "pooled", MODEL, **KEYS)
    boxes = await start_boxes(create_box, "pooled")
    deltas = [create_delta(seed) for seed in range(3)]

    for box, delta, count in zip(boxes, deltas, SAMPLE_COUNTS, strict=True):
        await box.upload_body(encode_delta(box, delta, count), count)

    tensors = await pull_first_version(client, "pooled")
    [record] = gateway.read_egress_log()
    assert record["size"] < 3 * 300_000 * 0.25 / 8
    assert tensors["count"] == 5 + average_deltas(deltas, "count")
    statistic = "norm.running_mean"
    np.testing.assert_allclose(tensors[statistic], average_deltas(deltas, statistic), atol=1e-6)
    mean = average_deltas(deltas, "weight")
    assert tensors["weight"] @ mean / (mean @ mean) == pytest.approx(1, abs=0.03)
    # Given the mean, the published values say nothing more about any one member.
    for delta in deltas:
        own_part = delta["weight"] - mean * (delta["weight"] @ mean) / (mean @ mean)
        assert abs(np.corrcoef(tensors["weight"], own_part)[0, 1]) < 0.01
    assert np.unique(tensors["weight"]).size < 50


@pytest.mark.parametrize("min_sum_size", [1, 3])
async def test_private_updates_are_not_rounded_again(
    client, start_gateway, create_box, min_sum_size
):
    site = f"private{min_sum_size}"
    gateway = start_gateway(site, min_sum_size=min_sum_size)
    privacy = {"clip_norm": 100.0, "max_epsilon": 1e4, "noise_multiplier": 0.02}
    submit_task(client, site, MODEL, privacy=privacy, **KEYS)
    boxes = await start_boxes(create_box, site)
    layout = parse_layout(boxes[0].model)
    streams = [
        b"".join(iterate_clipped_parts(encode_delta(box, create_delta(seed), 1), layout, 100.0))
        for seed, box in enumerate(boxes)
    ]

    for box, stream in zip(boxes, streams, strict=True):
        await box.upload_body(stream, 1, loss=None)

    await pull_first_version(client, site)
    [record] = gateway.read_egress_log()
    if min_sum_size == 1:
        assert record["size"] == 8 + sum(len(stream) + 4 for stream in streams)
    else:
        assert 4 * 300_000 < record["size"] < sum(map(len, streams))


def understate_norm(stream):
    return STREAM_HEADER.pack(MAGIC, read_declared_norm(stream) / 3) + stream[STREAM_HEADER.size :]


@pytest.mark.parametrize(
    ("name", "damage", "message"),
    [
        ("truncated", lambda stream: stream[:-1], "malformed quantized data"),
        ("understated", understate_norm, "times the norm"),
        ("dense", lambda _: bytes(5000), "does not start with"),
        ("oversized", lambda stream: stream * 2, "the limit is"),
    ],
)
async def test_worker_rejects_a_bad_stream(client, create_box, name, damage, message):
    submit_task(client, name, MODEL, **KEYS)
    box = await create_box(name, 0)
    await box.connect(box.connector.control_addresses[0])
    await box.start_lease()

    await box.upload_body(damage(encode_delta(box, create_delta(0))))

    await asyncio.to_thread(wait_until, lambda: message in client.get_task(name).last_rejection)
    assert client.get_task(name).acknowledged_count == 0


@pytest.mark.parametrize("has_gateway", [False, True])
async def test_bad_streams_cost_the_rest_of_their_sum_nothing(
    client, start_gateway, create_box, has_gateway
):
    site = f"mixed-{has_gateway}".lower()
    if has_gateway:
        start_gateway(site)
    submit_task(client, site, MODEL, **KEYS | {"min_updates": 1, "target_updates": 1})
    boxes = [await create_box(site, index) for index in range(3)]
    for box in boxes:
        await box.connect(None if has_gateway else min(box.connector.control_addresses))
    for box in boxes:
        await box.start_lease()
    streams = [encode_delta(box, create_delta(seed)) for seed, box in enumerate(boxes)]
    bodies = [streams[0][:-1], understate_norm(streams[1]), streams[2]]

    await asyncio.gather(*(box.upload_body(body) for box, body in zip(boxes, bodies, strict=True)))

    tensors = await pull_first_version(client, site)
    np.testing.assert_allclose(tensors["weight"], decode_stream(streams[2], MODEL)["weight"], 1e-6)
    await asyncio.to_thread(
        wait_until, lambda: client.get_task(site).error_counts.get("invalid") == 2
    )
