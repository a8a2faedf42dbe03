"""When a gateway sends a sum, and what min_sum_size lets leave."""

import contextlib
import random
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from support.gateway_updates import create_update

from lomara.aggregator.sums import SumWriter
from lomara.gateway.flush import GatewayFlushRule, compute_send_time
from lomara.gateway.policy import GatewayPolicy, load_gateway_policy
from lomara.gateway.privacy import SumGroups, describe_members, omit_rare_heads, pool_updates
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    MemberWeight,
    RoundDeadline,
    RoundDeadlines,
)
from lomara.protocol.quantization import Quantization
from lomara.protocol.sum_members import SumMembers

DEADLINE = RoundDeadline(due_time=300.0, round_seconds=300.0, min_base_version=3, is_final=False)
LEASE_TERMS = {"train": True, "due_time": 100.0}


def get_send_time(now, base_version=5, phase=0.5, deadline=DEADLINE, **options):
    options |= {"delivery_seconds": 10.0, "spread_seconds": 40.0, "phase": phase}
    return compute_send_time(now, deadline, base_version, 150.0, **options)


def list_groups(groups, updates):
    return [{update.lease for update in group} for group in groups.partition(updates, 100)]


def test_round_has_the_fewest_send_times_and_sites_differ():
    assert {get_send_time(now) for now in range(270)} == {120.0, 270.0}
    assert [get_send_time(200, phase=phase) for phase in (0.0, 0.99)] == [290.0, 250.4]


def test_send_time_that_moved_later_is_not_used_twice():
    assert get_send_time(121, previous_time=110.0) == 270.0
    assert get_send_time(112, previous_time=110.0) == 112 + 150  # At most hold_seconds.
    assert get_send_time(262, previous_time=260.0, base_version=3) == 290.0


def test_late_update_waits_for_the_next_round_only_if_that_accepts_it():
    assert get_send_time(280) == 420.0
    assert get_send_time(280, base_version=3) == 290.0
    assert get_send_time(275, base_version=3, lease_deadline=280.0) == 280.0
    assert get_send_time(291, base_version=3) == pytest.approx(300 - 10 / 1.5)
    assert get_send_time(295, base_version=3, previous_time=294.0) == 296
    assert get_send_time(295, base_version=3) == 295
    assert get_send_time(280, deadline=RoundDeadline(300.0, 300.0, 3, is_final=True)) == 290.0


@pytest.mark.parametrize(
    ("min_base_version", "base_version", "expected_seconds"),
    [(3, 5, 85.0), (3, 4, 16.0), (5, 5, 75.0)],
)
def test_update_waits_less_if_it_is_superseded_or_its_last_round_needs_a_large_sum(
    min_base_version, base_version, expected_seconds
):
    rule = GatewayFlushRule("site", REAL_TIME_CLOCK, 150.0)
    rule.deadlines = {"id": RoundDeadline(100.0, 120.0, min_base_version, False, latest_version=5)}
    ticket = SimpleNamespace(
        job="task",
        tasks=("task",),
        task_ids=("id",),
        base_version=base_version,
        sum_key=("model", ()),
        model=SimpleNamespace(size=10**6),
        upload_bytes=10**6,
        uplink_mbps=1.0,
        deadline=200.0,
    )

    for index in range(10_000):
        rule.expect_update(SimpleNamespace(**vars(ticket), lease=f"box{index}:1", **LEASE_TERMS))

    assert rule.get_hold_seconds(ticket, 0.0, 10_000) == pytest.approx(expected_seconds, abs=0.4)
    assert rule.is_closed(ticket) == (base_version < 5)


@pytest.mark.parametrize("base_version", [5, 4], ids=["current", "superseded"])
def test_small_sums_of_many_gateways_and_jobs_are_spread(base_version):
    gateway_count, job_count = 125, 200
    deadline = RoundDeadline(100.0, 120.0, 3, False, latest_version=5)
    deadlines = {str(index): deadline for index in range(job_count)}
    sum_counts = Counter()  # By second.

    for index in range(gateway_count):
        rule = GatewayFlushRule(f"site-{index}", REAL_TIME_CLOCK, 150.0)
        rule.set_directory(SimpleNamespace(gateways=[None], other_gateway_count=gateway_count - 1))
        rule.deadlines = deadlines
        for job in deadlines:
            ticket = SimpleNamespace(
                job=job,
                tasks=(job,),
                task_ids=(job,),
                base_version=base_version,
                sum_key=(job, ()),
                model=SimpleNamespace(size=10**4),
                upload_bytes=10**3,
                uplink_mbps=1.0,
                deadline=200.0,
            )
            sum_counts[int(rule.get_hold_seconds(ticket, 0.0, 1))] += 1

    assert max(sum_counts.values()) < 1200
    assert max(sum_counts) < (99 if base_version == 5 else 30)


@pytest.mark.parametrize("base_version", [5, 4], ids=["current", "superseded"])
def test_large_quantized_sums_of_jobs_that_are_due_together_are_spread(base_version):
    gateway_count, jobs = 40, "abcde"
    sum_counts = Counter()  # By interval of 15 s.

    for index in range(gateway_count):
        rule = GatewayFlushRule(f"site-{index}", REAL_TIME_CLOCK, 150.0)
        rule.set_directory(SimpleNamespace(gateways=[None], other_gateway_count=gateway_count - 1))
        rule.deadlines = dict.fromkeys(jobs, RoundDeadline(300.0, 300.0, 3, False, 5))
        for job in jobs:
            ticket = SimpleNamespace(
                job=job,
                tasks=(job,),
                task_ids=(job,),
                base_version=base_version,
                sum_key=(job, ()),
                model=SimpleNamespace(size=150 * 10**6),
                upload_bytes=10**6,
                uplink_mbps=10.0,
                deadline=600.0,
            )
            sum_counts[rule.get_hold_seconds(ticket, 0.0, 1) // 15] += 1

    max_fraction = 0.2 if base_version == 5 else 0.3
    assert max(sum_counts.values()) < max_fraction * gateway_count * len(jobs)


def test_round_that_waits_gets_the_update_at_once():
    assert get_send_time(17, deadline=RoundDeadline(0.0, 300.0, 3, False)) == 17


def test_repeated_box_does_not_fill_a_sum():
    updates = [create_update("a:1"), create_update("a:2")]

    assert list_groups(SumGroups(2), updates) == []
    assert list_groups(SumGroups(2), [*updates, create_update("c:1")]) == [{"a:1", "a:2", "c:1"}]


@pytest.mark.parametrize("seed", range(20))
def test_sums_that_leave_are_equal_or_disjoint_through_losses_and_retries(seed):
    generator, groups = random.Random(seed), SumGroups(3)
    waiting, sent = {}, set()
    for index in range(200):
        waiting[f"box{index}:1"] = create_update(f"box{index}:1")
        if generator.random() < 0.2:
            del waiting[generator.choice(sorted(waiting))]
        if index % 4 == 0:
            for members in list_groups(groups, list(waiting.values())):
                groups.fix_members(members)
                sent.add(frozenset(members))
                if generator.random() < 0.5:
                    for lease_id in members:
                        del waiting[lease_id]

    assert len(sent) > 10 and min(map(len, sent)) >= 3
    assert sum(map(len, sent)) == len(frozenset().union(*sent))


def test_pooled_members_keep_the_totals_and_hide_each_box():
    updates = [create_update("a:1", 1.0, 10, loss=2.0), create_update("b:1", 3.0, 30, loss=6.0)]
    updates[0].scalars["task"]["accuracy"] = 0.5

    pooled = pool_updates(updates)

    assert [(item.lease, item.weight) for item in pooled] == [("a:1", 10), ("b:1", 30)]
    assert [(item.norm, item.scalars) for item in pooled] == [(2.5, {"task": {"loss": 5.0}})] * 2


def test_value_leaves_if_min_sum_size_members_have_it():
    updates = [create_update("a:1", loss=1), create_update("b:1", loss=3), create_update("c:1")]
    updates[2].scalars = {"task": {"accuracy": 0.5}}
    updates[0].affinity, updates[1].affinity = [[0.0]], [[1.0]]

    pooled = [(item.scalars, item.affinity) for item in pool_updates(updates, 2)]

    assert pooled == [({"task": {"loss": 2}}, [[0.5]])] * 2 + [({}, None)]


def test_pooled_update_keeps_its_non_finite_marker():
    updates = [create_update("a:1", loss=1), create_update("b:1", loss=3), create_update("c:1")]
    updates[2].scalars = {"task": {"not_finite.loss": 7.0}}

    pooled = [item.scalars["task"] for item in pool_updates(updates, 2)]

    assert pooled == [{"loss": 2}, {"loss": 2}, {"not_finite.loss": 1}]


def test_large_hospital_shares_a_sum_with_small_ones():
    updates = [create_update(f"{count}:1", count / 100, count) for count in (20, 30, 90_000)]

    assert list(map(len, SumGroups(3).partition(updates, 100))) == [3]


def test_head_of_too_few_boxes_has_no_weight_in_the_sum():
    updates = [create_update("a:1"), create_update("b:1")]
    updates[1].members = {"rare": MemberWeight(0, 0.0)}

    for update in omit_rare_heads(updates, ("task", "rare"), 2):
        assert (update.get_member_weight("task"), update.get_member_weight("rare")) == (10, 0)


@pytest.mark.parametrize(("min_sum_size", "box_count"), [(5, 5), (5, 9), (5, 11), (64, 64)])
def test_every_update_of_the_largest_family_finds_a_sum(min_sum_size, box_count):
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=min_sum_size), get_memory_share=round)
    updates = [create_update(f"box{index}:1") for index in range(box_count)]
    ticket = SimpleNamespace(text="x" * 6000, tasks=(), task_ids=(), deadline=0.0)
    with contextlib.closing(GatewaySumWriter(context, None, None)) as writer:
        for update in updates:
            update.affinity = [[-1 / 30] * 64] * 64
            writer._members[update.lease] = SimpleNamespace(ticket=ticket)

        assert sum(map(len, writer._partition_updates(updates))) == box_count


async def test_update_is_saved_for_a_restart_with_its_members_sample_counts():
    context, held = mock.Mock(policy=GatewayPolicy(), get_memory_share=round), mock.Mock()
    update = create_update("a:1")
    update.members = {"rare": MemberWeight(3, 3.0)}
    with (
        contextlib.closing(GatewaySumWriter(context, held, None)) as writer,
        mock.patch.object(SumWriter, "commit_update"),
    ):
        writer.set_deadlines(RoundDeadlines({}))
        ticket = mock.Mock(lease="a:1", tasks=(), task_ids=())
        await writer.commit_update(ticket, mock.Mock(), mock.Mock(), "", update)

    record, _ = held.save_update.call_args.args
    assert record.upload.member_sample_counts == {"rare": 3}


@pytest.mark.parametrize(("worker_count", "now", "expected"), [(2, 11, 1), (2, 9, 0), (1, 11, 0)])
def test_awaited_update_without_partners_is_stranded_at_its_deadline(worker_count, now, expected):
    rule = GatewayFlushRule("site", REAL_TIME_CLOCK, 150.0)
    rule.set_directory(SimpleNamespace(gateways=[None] * worker_count, other_gateway_count=0))
    rule.deadlines = {"id": RoundDeadline(0.0, 120.0, 0, False)}
    ticket = SimpleNamespace(tasks=("task",), task_ids=("id",), base_version=0, deadline=10)

    assert rule.is_stranded(ticket, now) == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("min_sum_sise = 3", "min_sum_size"),
        ("hold_seconds = 9000", "hold_seconds"),
        ("base_port = 65535", "65535"),
        ('host = "0.0.0.0"', "set `listen_host`"),
        ('proxy = "socks5://host:1"', "proxy"),
    ],
)
def test_policy_error_names_the_key(tmp_path, text, message):
    (tmp_path / "gateway.toml").write_text(text)

    with pytest.raises(LomaraError, match=message):
        load_gateway_policy(tmp_path / "gateway.toml")


def test_affinity_entry_leaves_only_if_min_sum_size_members_trained_both_tasks():
    updates = [create_update(f"{box}:1") for box in "abc"]
    for update, empty_task in zip(updates, ("", "y", "z"), strict=True):
        update.members = {empty_task: MemberWeight(0, 0.0)} if empty_task else None
        update.affinity = [[0.6 * (empty_task not in (x, y)) for x in "xyz"] for y in "xyz"]

    for update in pool_updates(updates, 2, tasks="xyz"):
        expected = [[0.6, 0.4, 0.4], [0.4, 0.4, 0.0], [0.4, 0.0, 0.4]]
        assert update.affinity == [pytest.approx(row) for row in expected]


@pytest.mark.parametrize(
    ("min_bits", "is_clipped", "is_refused"),
    [(0.0, False, True), (3.9, False, True), (4.0, False, False), (4.0, True, True)],
)
def test_gateway_refuses_an_update_whose_lease_allows_too_few_bits(
    min_bits, is_clipped, is_refused
):
    context = mock.Mock(policy=GatewayPolicy(min_sum_size=2), get_memory_share=round)
    terms = Quantization(0.25, 100, 100, min_bits_per_parameter=min_bits, is_clipped=is_clipped)
    refusal = pytest.raises(LomaraError, match="too few bits")
    with (
        contextlib.closing(GatewaySumWriter(context, None, None)) as writer,
        refusal if is_refused else contextlib.nullcontext(),
    ):
        writer.check_ticket(mock.Mock(quantization=terms))


def test_sums_conflict_if_only_a_weight_of_the_merged_trunk_differs():
    """100a + 10b and 20a + 10b give a. A group of a split has another trunk."""

    def describe_sum(trunk_weight, tasks):
        updates = [create_update("a:1", 1.0, trunk_weight), create_update("b:1", 1.0, 10)]
        updates[0].members = {"x": MemberWeight(100, 100.0), "y": MemberWeight(5, 5.0)}
        return describe_members(updates, tasks)

    earlier = msgspec.json.decode(msgspec.json.encode(describe_sum(100, "xy")), type=SumMembers)

    assert earlier.conflicts_with(describe_sum(20, "xy"))
    assert not earlier.conflicts_with(describe_sum(100, "xy"))
    assert not earlier.conflicts_with(describe_sum(5, "y"))
