"""The same boxes get the same verdicts with and without gateways, whatever min_sum_size is."""

import random
from types import SimpleNamespace

import msgspec
import pytest
from core.test_evaluations import send_release
from core.test_state_machine import Scenario

from lomara.aggregator.commit import SumCommitter
from lomara.core import commands
from lomara.core.leases import find_lease
from lomara.gateway.flush import GatewayFlushRule
from lomara.gateway.privacy import SumGroups, compute_sum_id, pool_updates
from lomara.gateway.verdicts import UpdateJudge
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.leadership.gateways import DeadlineBroadcast, create_round_deadlines, restrict_deadlines
from lomara.protocol import link
from lomara.protocol.clock import REAL_TIME_CLOCK

MAX_ROUND_SECONDS = 600


class Gateway:
    """A gateway's rules on the state machine. min_sum_size=None stores each update by itself."""

    def __init__(self, scenario, site, min_sum_size):
        self.scenario, self.site, self.min_sum_size = scenario, site, min_sum_size or 1
        self.rule = GatewayFlushRule(site, REAL_TIME_CLOCK, 0.0)
        self.judge = UpdateJudge(self.rule, REAL_TIME_CLOCK)
        self.committer = SumCommitter(
            64 if min_sum_size else 1, self.partition_updates, is_divisible=self.min_sum_size == 1
        )
        self.tickets, self.holds, self.name = {}, {}, f"{site}/gateway/0"
        info = link.WorkerInfo(self.name, site, "", "", "", 10**9, None, site, self.min_sum_size)
        scenario.apply(commands.StartSession(info, "session"))

    def grant_lease(self, box):
        job, deadline = self.scenario.get_job(), self.scenario.state.time + 180
        self.scenario.apply(
            commands.GrantLease(box, job.name, 1, 1.0, 5.0, deadline, 1.0, self.name)
        )
        return job.leases[box]

    def add_update(self, update):
        lease = find_lease(self.scenario.state, update.lease)
        ticket = self.tickets[lease.id] = SimpleNamespace(
            lease=lease.id,
            job=lease.job,
            tasks=lease.tasks,
            task_ids=lease.task_ids,
            base_version=lease.base_versions[0],
            deadline=lease.deadline,
            model=SimpleNamespace(size=100),
        )
        self.holds[lease.id] = self.judge.hold_update(ticket, update)
        self.holds[lease.id].__enter__()
        self.committer.add_update("key", update, 0.0)

    def finish_update(self, lease_id):
        self.committer.withdraw_update("key", lease_id)
        self.holds.pop(lease_id).__exit__(None, None, None)

    def partition_updates(self, updates):
        tickets = [self.tickets[update.lease] for update in updates]
        verdicts = self.judge.judge_updates(tickets, self.scenario.state.time)
        return SumGroups(self.min_sum_size).partition(updates, 64, verdicts)

    def send_sums(self):
        state = self.scenario.state
        order = restrict_deadlines(state, create_round_deadlines(state), self.site)
        order = msgspec.msgpack.decode(msgspec.msgpack.encode(order), type=link.RoundDeadlines)
        self.rule.deadlines = order.deadlines
        self.judge.set_references(order.references, state.time)
        while batches := self.committer.take_batches("key", state.time):
            for batch in batches:
                self.send_sum(batch)

    def send_sum(self, batch):
        scenario, leases = self.scenario, [update.lease for update in batch.updates]
        assert len(leases) >= self.min_sum_size
        origin = link.SumOrigin(scenario.get_job().model_id, scenario.get_job().task_ids)
        report = link.SumStored(scenario.create_blob(), batch.updates, origin)
        if self.min_sum_size > 1:
            request = link.ReserveMembers(compute_sum_id(leases), leases, True, may_defer=True)
            if scenario.report(request)[-1].is_deferred:
                return self.committer.record_failure(batch, scenario.state.time)
            report.updates = pool_updates(batch.updates)
            report.pooled_verdict = self.judge.judge_sum(self.tickets[leases[0]], batch.updates)
        self.committer.record_stored(batch, report)
        (verdict,) = (x for x in scenario.report(report) if isinstance(x, link.SumVerdict))
        for answer in self.committer.apply_verdict(verdict, scenario.state.time):
            self.finish_update(answer.lease)


def run_rounds(rounds, min_sum_size, min_updates=1):
    """Return the boxes with full weight in each version, or None for a round that stalls.

    A round maps each box to its norm, or to (sample_count, norm), in the order of upload. The
    first letter of a box is its site, and site x has no gateway.
    """
    scenario, gateways, results = Scenario(), {}, []
    for connection, box in enumerate(rounds[0], start=2):
        scenario.join(box, connection=connection)
        site = scenario.state.boxes[box].site = box[0]
        gateways[site] = Gateway(scenario, site, None if site == "x" else min_sum_size)
    for box in "abc":
        scenario.report(link.BoxLeft(box, 1, 0.0))
    scenario.apply(commands.RemoveBoxes(list("abc")))
    scenario.submit(min_updates=min_updates, max_staleness=0)
    for sizes in rounds:
        leases = {box: gateways[box[0]].grant_lease(box) for box in sizes}
        for site in dict.fromkeys(box[0] for box in sizes):
            for box in (box for box in sizes if box[0] == site):
                count, norm = sizes[box] if isinstance(sizes[box], tuple) else (10, sizes[box])
                send_release(scenario, leases[box], "uploaded")
                gateways[site].add_update(link.Update(leases[box], count, count, norm, {}))
            gateways[site].send_sums()
        for _ in range(MAX_ROUND_SECONDS // 3):
            scenario.advance(3)
            if scenario.get_job().sealed_round:
                break
            for gateway in filter(lambda item: item.holds, gateways.values()):
                gateway.send_sums()
        else:
            return [*results, None]
        entries = scenario.get_job().sealed_round.entries
        results.append({entry.lease.partition(":")[0] for entry in entries if not entry.is_outlier})
        for gateway in gateways.values():
            for lease_id in list(gateway.holds):
                gateway.finish_update(lease_id)
        scenario.report(scenario.create_aggregation_report())
    return results


def create_sizes(**sizes_by_site):
    return {
        f"{site}{index}": size
        for site, sizes in sizes_by_site.items()
        for index, size in enumerate(sizes)
    }


def check_equivalence(rounds, min_sum_size, min_updates=1):
    """Only the boxes of a site with fewer than min_sum_size accepted updates may be missing."""
    expected = run_rounds(rounds, None, min_updates)
    assert run_rounds(rounds, min_sum_size, min_updates) == [
        {x for x in boxes if x[0] == "x" or sum(x[0] == y[0] for y in boxes) >= min_sum_size}
        for boxes in expected
    ]
    return expected


def create_random_rounds(seed, min_sum_size, fault, sites):
    """Box a0 has the fault. Norms grow with sample counts, which differ up to 100-fold."""
    generator = random.Random(seed)
    box_counts = {site: min_sum_size + generator.randrange(3) for site in sites}
    box_counts["x"] = generator.randint(2, 6)
    counts = create_sizes(
        **{
            site: [round(10 ** generator.uniform(1, 3)) for _ in range(box_count)]
            for site, box_count in box_counts.items()
        }
    )
    start_version, growth, rounds = generator.randrange(3), generator.uniform(5, 20), []
    for version in range(8):
        sizes = {}
        for box in generator.sample(sorted(counts), len(counts)):
            norm = counts[box] ** 0.7 * generator.uniform(0.5, 2)
            if fault == "gradual" and box == "a0":
                norm *= growth**version
            elif version >= start_version and (fault == "jump" or (fault, box) == ("sudden", "a0")):
                norm *= growth**2 if fault == "jump" else 1e5
            sizes[box] = (counts[box], norm)
        rounds.append(sizes)
    return rounds


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("min_sum_size", [1, 2, 3])
@pytest.mark.parametrize(
    ("fault", "sites"), [(None, "abc"), ("jump", "abc"), ("sudden", "ab"), ("gradual", "a")]
)
def test_gateways_change_no_verdict(fault, sites, min_sum_size, seed):
    rounds = create_random_rounds(seed, min_sum_size, fault, sites)
    is_faulty = fault in ("sudden", "gradual")

    results = check_equivalence(rounds, min_sum_size, 2 if is_faulty else len(rounds[0]))

    assert rounds[0].keys() - results[-1] == ({"a0"} if is_faulty else set())


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("min_sum_size", [2, 3])
def test_mean_norms_of_other_sites_move_a_gradual_verdict_by_one_version(min_sum_size, seed):
    rounds = create_random_rounds(seed, min_sum_size, "gradual", "abc")

    expected, actual = (run_rounds(rounds, size) for size in (None, min_sum_size))

    assert sum(("a0" in x) != ("a0" in y) for x, y in zip(expected, actual, strict=True)) <= 1
    assert all(box in boxes for boxes in actual for box in rounds[0] if box[0] != "a")
    assert "a0" not in actual[-1]


@pytest.mark.parametrize(("min_sum_size", "other_count"), [(2, 3), (3, 2), (2, 20)])
def test_pooled_norm_does_not_raise_the_limit_of_its_own_box(min_sum_size, other_count):
    partners, others = [1] * (min_sum_size - 1), [1] * other_count
    rounds = [create_sizes(x=others, a=[7**version, *partners]) for version in range(6)]

    results = check_equivalence(rounds, min_sum_size)

    assert ["a0" in boxes for boxes in results] == [True] * 2 + [False] * 4


@pytest.mark.parametrize("norms", [(20, 0.5), (26, 0.5), (700, 0.001)])
def test_pair_with_a_norm_in_proportion_to_its_samples_leaves_the_gateway(norms):
    sizes = create_sizes(x=[1, 1, 1], a=[(250, norm) for norm in norms])

    assert check_equivalence([sizes] * 2, 2, min_updates=4) == [set(sizes)] * 2


@pytest.mark.parametrize("min_updates", [1, 2])
@pytest.mark.parametrize(("norm", "is_accepted"), [(2, True), (20, False)])
def test_pair_that_precedes_all_other_boxes_is_compared_with_them(norm, is_accepted, min_updates):
    (boxes,) = check_equivalence([create_sizes(a=[norm, 0.001], x=[0.2, 0.2])], 2, min_updates)

    assert ("a0" in boxes) == is_accepted


def test_unequal_pair_of_a_task_without_other_boxes_leaves_the_gateway():
    assert check_equivalence([create_sizes(a=[20, 0.001])] * 3, 2, 2) == [{"a0", "a1"}] * 3


def test_outlier_that_resembles_its_partners_gets_its_own_verdict(caplog):
    sizes = create_sizes(x=[1] * 15, a=[5, 5, 140])

    assert check_equivalence([sizes], 2) == [sizes.keys() - {"a2"}]
    assert "lease a2:1 is an outlier, with norm 140" in caplog.text


@pytest.mark.parametrize("min_sum_size", [2, 3])
@pytest.mark.parametrize("partner_count", [1, 3])
def test_two_faulty_boxes_of_a_site_do_not_corroborate_each_other(partner_count, min_sum_size):
    sizes = create_sizes(a=[1e4, 1e4, *[1] * partner_count], x=[1] * 7)

    assert check_equivalence([sizes] * 2, min_sum_size) == [sizes.keys() - {"a0", "a1"}] * 2


def test_diverging_boxes_of_two_sites_do_not_corroborate_each_other():
    rounds = [create_sizes(x=[1] * 5, a=[7**x, 1], b=[7**x, 1]) for x in range(7)]

    assert not {"a0", "b0"} & check_equivalence(rounds, 2)[-1]


@pytest.mark.parametrize("small_count", [1, 2])
def test_jump_that_makes_an_outlier_at_every_site_does_not_stall_the_round(small_count):
    rounds = [
        create_sizes(**{site: [scale] + [scale / 200] * small_count for site in "abcde"})
        for scale in (1, 200, 200)
    ]

    assert check_equivalence(rounds, 2, min_updates=len(rounds[0])) == [set(rounds[0])] * 3


def test_site_with_too_few_updates_for_a_sum_releases_no_outlier_of_another():
    rounds = [create_sizes(x=[1, 1], a=[norm, 1], b=[1]) for norm in (1, 49)]

    assert run_rounds(rounds, 2, min_updates=4) == [{"x0", "x1", "a0", "a1"}, None]


def test_sum_that_corroborates_an_outlier_of_its_round_does_not_wait_for_another_box():
    rounds = [create_sizes(x=[scale], a=[scale] * 2) for scale in (1, 1000)]

    assert check_equivalence(rounds, 2, min_updates=3) == [set(rounds[0])] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2.10")
@pytest.mark.parametrize("site", ["x", "b"])
def test_limit_does_not_depend_on_the_pooling_of_another_site(site):
    sizes = create_sizes(a=[19, 1], **{site: [400, 1, 1]})

    check_equivalence([sizes], 2)


def test_sample_count_that_jumps_costs_only_its_own_first_update():
    rounds = [create_sizes(a=[(count, 1), 1, 1], x=[1, 1]) for count in (10, 10**6, 10**6)]

    assert ["a0" in boxes for boxes in check_equivalence(rounds, 2)] == [True, False, True]


def test_sample_counts_on_both_sides_of_the_unchecked_maximum_share_a_sum():
    sizes = create_sizes(a=[(2 * 10**8, 1), (5 * 10**7, 1)])

    assert check_equivalence([sizes], 2, min_updates=2) == [set(sizes)]


def test_reference_names_only_the_boxes_of_a_site_with_min_sum_size():
    scenario = Scenario()
    scenario.submit()
    state = scenario.state
    state.boxes["a"].site, state.gateway_sites = "north", {"north": 2, "south": 1}
    state.boxes["b"].site = "south"
    scenario.grant("a"), scenario.grant("b")
    scenario.get_job().magnitudes = dict.fromkeys("abc", link.BoxMagnitude(0, 1.0, 10, 1.0))
    order = create_round_deadlines(state)

    (reference,) = restrict_deadlines(state, order, "north").references.values()
    assert list(reference.magnitudes) == ["a", ":1", ":2"]
    assert not restrict_deadlines(state, order, "south").references


def test_site_receives_references_from_its_first_lease_of_the_task():
    scenario, broadcast = Scenario(), DeadlineBroadcast()
    scenario.submit()
    state = scenario.state
    state.boxes["a"].site, state.gateway_sites = "north", {"north": 2}
    scenario.grant("b")
    order = create_round_deadlines(state)
    assert broadcast.record_order(state, order)
    assert not broadcast.record_order(state, order)
    assert not restrict_deadlines(state, order, "north").references

    scenario.grant("a")

    assert broadcast.record_order(state, create_round_deadlines(state))
    assert restrict_deadlines(state, order, "north").references.keys() == order.deadlines.keys()


def test_norms_of_a_history_that_a_restore_lost_admit_no_outlier():
    scenario = Scenario()
    scenario.join("d", connection=2)
    gateway = Gateway(scenario, "site", 2)
    scenario.submit(max_staleness=0)

    def run_round(norms):
        for box, norm in zip("abcd", norms, strict=True):
            lease_id = gateway.grant_lease(box)
            send_release(scenario, lease_id, "uploaded")
            gateway.add_update(link.Update(lease_id, 10, 10, norm, {}))
        while not scenario.get_job().sealed_round:
            gateway.send_sums()
            scenario.advance(3)
        for lease_id in list(gateway.holds):
            gateway.finish_update(lease_id)
        entries = scenario.get_job().sealed_round.entries
        scenario.report(scenario.create_aggregation_report())
        return {entry.lease[0] for entry in entries if not entry.is_outlier}

    run_round([1] * 4)
    backup = encode_snapshot(scenario.state, b"")
    for _ in range(6):
        assert run_round([10**5] * 4) == set("abcd")
    workers = list(scenario.state.workers.values())
    scenario.state = scenario.context.state = decode_snapshot(backup)[0]
    scenario.apply(commands.RestoreBackup(10**6))
    for worker in workers:
        scenario.apply(commands.StartSession(worker.info, "session"))
    for box in "abcd":
        scenario.join(box)

    assert run_round([1, 1, 1, 10**5]) == set("abc")
