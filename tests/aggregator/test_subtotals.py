from lomara.aggregator.subtotals import group_sums_by_node
from lomara.protocol.link import SumInput
from lomara.protocol.values import Blob
from lomara.simulation.ingest.run import IngestOptions, run_ingest


def test_every_sum_is_added_once_and_only_groups_go_to_live_holders():
    holders = ["ab", "ac", "ad", "am", "am", "be", "xy", "xy"]
    sums = [
        SumInput(Blob(str(index), "", 1, list(nodes)), index, index + 1, 1.0, [])
        for index, nodes in enumerate(holders)
    ]

    singles, groups = group_sums_by_node(sums, own_node="m", live_nodes="abcdem")

    assert groups == [("a", sums[:3])]
    assert singles == sums[3:]


def test_models_built_from_subtotals_are_exact():
    options = IngestOptions(
        update_mb=0.1,
        box_count=200,
        seconds=4,
        group_commit=False,
        aggregator_count=6,
        worker_count=1,
        shard_count=1,
    )
    report = run_ingest(options)

    assert report.violations == []
    assert report.subtotal_count > 0
