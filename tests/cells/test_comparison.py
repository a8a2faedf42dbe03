"""A user sees the same outcome of a seeded scenario on one cell and on three.

LOMARA_COMPARISON_SEED_COUNT runs more seeds of each kind of scenario.
"""

import os
import random
from dataclasses import dataclass, field, replace

import pytest
from msgspec import structs
from support.scripted_cluster import ScriptedCluster, Site

from lomara.core import commands
from lomara.core.evaluations.pending import is_evaluation_awaited
from lomara.core.tasks.retention import find_best_version
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules
from lomara.protocol.tasks import TaskSpec

SEED_COUNT = int(os.environ.get("LOMARA_COMPARISON_SEED_COUNT", "2"))
MAX_SECONDS = 600  # On one cell.
# Three cells may take this multiple of one cell's virtual time, and this much more.
MAX_SLOWDOWN, EXTRA_SECONDS = 2, 30
# A site that has this many of a task's updates on one cell has at least one on three.
MIN_COMPARED_UPDATE_COUNT = 6


@dataclass
class Scenario:
    sites: list[Site]
    specs: list[TaskSpec]  # Those without max_versions only keep the boxes busy.
    events: list = field(default_factory=list)  # Each is a time, and a function of the cluster.


def create_spec(name="task", **keys):
    defaults = {
        "tenant": name,
        "dataset": "data",
        "trainer": "trainer",
        "train_seconds": 2,
        "round_seconds": 8,
        "min_updates": 1,
        "max_versions": 6,
    }
    return TaskSpec(name=name, **defaults | keys)


def create_sites(generator, **keys):
    """Return four sites of uneven sizes. Each cell has one, and the last joins any of them."""
    cells = [*generator.sample(range(3), 3), generator.randrange(3)]
    return [
        Site(name, cell, generator.randint(2, 5), **keys)
        for name, cell in zip(("north", "south", "east", "west"), cells, strict=True)
    ]


def create_busy_specs():
    keys = {"max_versions": None, "train_seconds": 7, "max_staleness": 4}
    return [create_spec(name, **keys) for name in ("first", "second", "third")]


def create_held_out_scenario(generator, **keys):
    sites = create_sites(generator, slot_count=1)
    held_out = tuple(site.name for site in sites if site.cell == sites[0].cell)
    spec = create_spec(
        sites=tuple(f"!{name}" for name in held_out),
        evaluation_sites=held_out,
        evaluation_box_count=2,
        best_metric="loss",
        early_stopping_versions=3,
        max_versions=40,
        max_staleness=4,
        **keys,
    )
    return Scenario(sites, [spec])


def create_limited_held_out_scenario(generator):
    return create_held_out_scenario(generator, max_leases=generator.randint(1, 4))


def create_busy_held_out_scenario(generator):
    scenario = create_held_out_scenario(generator)
    return replace(scenario, specs=scenario.specs + create_busy_specs())


def create_small_limit_scenario(generator):
    keys = {"max_leases": generator.randint(1, 2), "target_updates": 2, "round_seconds": 3600}
    spec = create_spec(max_versions=20, evaluation_box_count=generator.choice([0, 2]), **keys)
    return Scenario(create_sites(generator), [spec])


def create_busy_small_limit_scenario(generator):
    scenario = create_small_limit_scenario(generator)
    sites = [replace(site, slot_count=1) for site in scenario.sites]
    spec = structs.replace(scenario.specs[0], round_seconds=16, max_versions=12)
    return Scenario(sites, [spec, *create_busy_specs()])


def create_failing_site_scenario(generator):
    scenario = create_small_limit_scenario(generator)
    scenario.sites[0] = replace(scenario.sites[0], box_count=1, is_failing=True)
    return scenario


def create_min_sites_scenario(generator):
    keys = {"max_leases": generator.randint(1, 2), "min_sites": generator.randint(2, 4)}
    spec = create_spec(max_staleness=generator.choice([0, 2]), **keys)
    return Scenario(create_sites(generator), [spec])


def create_evaluation_scenario(generator):
    keys = {"max_leases": generator.choice([1, 2, None]), "best_metric": "loss"}
    keys |= {"max_versions": generator.choice([0, 5]), "evaluation_box_count": 5}
    return Scenario(create_sites(generator), [create_spec(**keys)])


def create_changed_limit_scenario(generator):
    spec = create_spec(max_leases=generator.choice([6, 12, None]), max_staleness=0)
    change = commands.UpdateTask("task", {"max_leases": generator.randint(1, 3)}, from_version=4)
    events = [(3, lambda cluster: cluster.root.apply(change))]
    return Scenario(create_sites(generator), [spec], events)


def create_family_scenario(generator):
    """Each cell's boxes have samples of only one member."""
    sites = create_sites(generator)
    sites = [replace(x, empty_tasks=("left" if x.cell else "right",)) for x in sites]
    keys = {"merge_family": "family", "merge_size": 2, "head_tensors": ("head",), "tenant": "lab"}
    keys |= {"min_updates": 2, "max_versions": 3, "max_leases": generator.choice([3, None, None])}
    return Scenario(sites, [create_spec(name, **keys) for name in ("left", "right")])


def create_split_scenario(generator):
    """No box has samples of one member, so the others continue without it."""
    scenario = create_family_scenario(generator)
    sites = [replace(site, empty_tasks=("right",)) for site in scenario.sites]
    cancel = commands.ChangeTask("right", "cancel")
    return Scenario(sites, scenario.specs, [(60, lambda cluster: cluster.root.apply(cancel))])


def create_recovery_scenario(generator):
    """The round needs every box, so also those whose updates are lost after their site's move."""
    sites = create_sites(generator)
    box_count, moved = sum(site.box_count for site in sites), generator.choice(sites)
    spec = create_spec(min_updates=box_count, round_seconds=40, max_versions=2)
    events = [
        (15, lambda cluster: cluster.move_site(moved.name, (moved.cell + 1) % 3)),
        (20, lambda cluster: cluster.lose_pending_sums("task")),
        (30, lambda cluster: cluster.root.apply(commands.RecoverTask("task"))),
    ]
    return Scenario(sites, [spec], events)


def create_mixed_scenario(generator):
    """Random keys, with moves, failovers, pauses and changes."""
    sites, specs, events = create_sites(generator), [], []
    for name in ("task", "other"):
        keys = {
            "max_leases": generator.choice([1, 2, 5, None]),
            "min_updates": generator.randint(1, 6),
            "min_sites": generator.randint(1, 3),
            "max_staleness": generator.choice([0, 2]),
            "target_updates": generator.choice([None, 6, "all"]),
            "evaluation_box_count": generator.choice([0, 3]),
        }
        keys["min_updates"] = max(keys["min_updates"], keys["min_sites"])
        specs.append(create_spec(name, **keys))
    site, cell, max_leases = (
        generator.choice(sites),
        generator.randrange(3),
        generator.randint(1, 4),
    )
    change = commands.UpdateTask("other", {"max_leases": max_leases}, from_version=6)
    for action in (
        lambda cluster: cluster.move_site(site.name, (site.cell + 1) % 3),
        lambda cluster: cluster.fail_over(cell),
    ):
        events.append((generator.uniform(2, 25), action))
    pause_time = generator.uniform(2, 10)
    for time, command in (
        (3, change),
        (pause_time, commands.ChangeTask("task", "pause")),
        (pause_time + 5, commands.ChangeTask("task", "resume")),
    ):
        events.append((time, lambda cluster, command=command: cluster.root.apply(command)))
    return Scenario(sites, specs, events)


def create_outage_scenario(generator):
    """One site loses its connection for a while, and another is paused for good."""
    sites, pause_time, outage_time = create_sites(generator), *generator.sample(range(2, 30), 2)
    keys = {
        "max_leases": generator.choice([1, 3, None]),
        "min_updates": 2,
        "min_sites": generator.randint(1, 2),
        "target_updates": generator.choice([None, "all"]),
        "abort_seconds": generator.choice([None, 20]),
        "evaluation_box_count": generator.choice([0, 2, 4]),
    }
    offline, paused = (site.name for site in generator.sample(sites, 2))
    pause = commands.SetSiteRules(paused, SiteRules(is_paused=True))
    events = [
        (pause_time, lambda cluster: cluster.root.apply(pause)),
        (outage_time, lambda cluster: cluster.disconnect_site(offline, 25)),
    ]
    return Scenario(sites, [create_spec(max_versions=8, **keys)], events)


def create_small_entitlement_scenario(generator):
    """The task is owed a fraction of a slot, and only one cell's boxes can run its leases."""
    sites = create_sites(generator, slot_count=1)
    sites = [replace(x, empty_tasks=() if x.cell == sites[0].cell else ("task",)) for x in sites]
    keys = {"tenant": "first", "weight": 0.1, "train_seconds": 20, "round_seconds": 30}
    return Scenario(sites, [create_spec(max_versions=3, **keys), *create_busy_specs()])


def describe_task(state, task):
    """Return the facts that no order of grants can change."""
    best, versions = find_best_version(task), task.versions[1:]
    # Which further versions are published before the last evaluation stops a task varies.
    is_stopped = task.stop_version is not None
    return {
        "status": task.status,
        "is_stopped_early": is_stopped,
        "version_count": None if is_stopped else len(versions),
        "is_evaluating": is_evaluation_awaited(state, task),
        "best": best and (best.number, best.evaluation_count),
        "last_evaluation_count": None if is_stopped else task.versions[-1].evaluation_count,
        "losses": {round(x.metrics["loss"].total / x.metrics["loss"].weight, 9) for x in versions},
        "has_min_updates": all(x.update_count >= task.spec.min_updates for x in versions),
        "splits": [split.groups for split in task.splits],
    }


def run_scenario(scenario, cell_count, max_seconds):
    """Return the cluster once its tasks have ended, and what a user sees."""
    cluster = ScriptedCluster(scenario.sites, [spec.name for spec in scenario.specs], cell_count)
    for spec in scenario.specs:
        cluster.submit_task(spec)
    error_codes = []
    for time, action in sorted(scenario.events, key=lambda event: event[0]):
        cluster.run_until(time)
        error_codes.append(None)
        try:
            action(cluster)
        except LomaraError as error:
            error_codes[-1] = error.code
    while True:
        cluster.run_until(cluster.timeline.now + 2)
        state = cluster.root.state
        tasks = [state.tasks[x.name] for x in scenario.specs if x.max_versions is not None]
        is_done = all(x.has_ended and not is_evaluation_awaited(state, x) for x in tasks)
        if is_done or cluster.timeline.now >= max_seconds:
            outcome = {task.spec.name: describe_task(state, task) for task in tasks}
            return cluster, outcome | {"error_codes": error_codes}


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize(
    "create_scenario",
    [
        create_limited_held_out_scenario,
        create_busy_held_out_scenario,
        create_small_limit_scenario,
        create_busy_small_limit_scenario,
        create_failing_site_scenario,
        create_min_sites_scenario,
        create_evaluation_scenario,
        create_changed_limit_scenario,
        create_family_scenario,
        create_split_scenario,
        create_recovery_scenario,
        create_mixed_scenario,
        create_outage_scenario,
        create_small_entitlement_scenario,
    ],
)
def test_three_cells_answer_as_one_does(create_scenario, seed):
    scenario = create_scenario(random.Random(seed))
    single, expected = run_scenario(scenario, 1, MAX_SECONDS)
    assert single.timeline.now < MAX_SECONDS

    divided, outcome = run_scenario(scenario, 3, MAX_SLOWDOWN * single.timeline.now + EXTRA_SECONDS)

    assert outcome == expected
    assert divided.limit_violations == single.limit_violations == []
    for task, counts in single.update_counts.items():
        sites = {site for site, count in counts.items() if count >= MIN_COMPARED_UPDATE_COUNT}
        assert sites <= divided.update_counts[task].keys()
