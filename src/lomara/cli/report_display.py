"""A report as text."""

from rich.console import Console
from rich.table import Table
from rich.text import Text

from lomara.cli.output import escape_controls
from lomara.verification.report import Percentiles, Report

_PROMISE_LABELS = {
    "exactly_once": "1. Acknowledged updates enter one round exactly once",
    "versions": "2. Versions are gapless and never go backward",
    "capacity": "3. No box is leased beyond its capacity",
    "share": "3. Every task gets 90% of its share in every window",
    "minimum": "4. No round is published under its minimum",
    "minority": "5. A cut-off minority grants and publishes nothing",
}
_METRIC_LEGENDS = {
    "worst_useful_share": "the least value in the column `useful`",
    "worst_share": "the least value in the column `share`",
    "updates_per_hour": "of one task: the weighted geometric mean, after 600 s",
    "updates_per_hour_bound": "the most that any scheduler could reach",
    "slow_box_participation": "the least value in the column `slow`",
    "publish_lag_seconds": "from a round's due time to its version",
    "lease_gap_seconds": "the longest time with free slots and no grant",
    "ack_latency_seconds": "from an upload's end to its receipt",
    "online_ack_latency_seconds": "the same, of boxes that stayed online",
    "updates_per_second": "of all tasks together, with those published in the drain",
    "ingest_mb_per_second": "the bytes of those updates",
    "cpu_ms_per_update": "real CPU time of all servers, etcd included",
    "box_upload_mb_per_second": "sent by all boxes before the drain",
    "box_download_mb_per_second": "the models and patches of all leases",
    "first_download_mb_per_second": "their part in each box's first lease of a task",
    "upload_fraction": "an update's bytes, over its float32 size",
    "download_fraction": "the same of the later downloads, for each update",
    "mean_work_fraction": "elastic leases were used; their local work, over the nominal amount",
    "central_ingress_mb_per_second": "into the consortium's own nodes",
    "central_egress_mb_per_second": "out of them",
    "cpu_seconds_per_gb": "the servers' CPU time again, over the updates' bytes",
    "peak_rss_mb": "the memory of all servers",
    "gateway_cpu_seconds_per_gb": "the CPU time of all gateways, over the updates' bytes",
    "gateway_peak_rss_mb": "the memory of all gateways",
    "recomputed_version_count": "models that were checked against their updates",
}
_TASK_LEGEND = """\
share    device time over entitlement in the task's worst 600 s; promised: 0.90
useful   the same, of the leases whose update was acknowledged
slow     slow boxes' part of its updates, over their part of its boxes; 1 is even"""
_QUALITY_LEGEND = "quality  on held-out data, at the first and the last version; higher is better"
_VERDICT_STYLES = {"kept": "green", "broken": "bold red", "not evaluated": "yellow"}


def print_report(report: Report) -> None:
    console = Console(markup=False, emoji=False, highlight=False)
    if report.tasks:
        console.print(_create_task_table(report))
        console.print(f"\n{_TASK_LEGEND}", style="dim", soft_wrap=True)
        if any(task.quality for task in report.tasks.values()):
            console.print(_QUALITY_LEGEND, style="dim", soft_wrap=True)
    for task_name, task in report.tasks.items():
        if task.exclusion:
            console.print(f"{escape_controls(task_name)} is unsatisfiable: {task.exclusion}")
        if task.miss:
            console.print(
                f"{escape_controls(task_name)} misses its share: {task.miss} "
                f"({_format_number(task.worst_share)}, and {_format_number(task.solo_share)} "
                "with the fleet to itself)",
                soft_wrap=True,
            )
    console.print(
        f"\n{report.box_count:,} boxes, "
        + f"{report.gateway_count:,} gateway{'s' * (report.gateway_count > 1)}, "
        * bool(report.gateway_count)
        + f"{report.lease_count:,} leases, "
        f"{report.suspension_count:,} suspensions, "
        f"{report.duration_seconds:g} s; fleet scale {report.fleet_scale:g}, "
        f"size scale {report.size_scale:g}, time scale {report.time_scale:g}",
        soft_wrap=True,
    )
    for note in _list_scale_notes(report):
        console.print(note, style="dim")
    if report.clock_skew_seconds:
        console.print(f"Receipts were judged with clock_skew_seconds={report.clock_skew_seconds:g}")
    if report.is_broken:
        console.print("A promise is broken: these figures serve only for diagnosis.", style="red")
    for key, value in _format_metrics(report).items():
        legend = _METRIC_LEGENDS.get(key, "")
        if key == "updates_per_second":
            legend = f"{3600 * report.updates_per_second:,.0f} an hour {legend}"
        line = Text.assemble(f"{key:<31}{value:<8}  ", (legend, "dim"))
        line.rstrip()
        console.print(line, soft_wrap=True)
    console.print()
    for name, result in report.promises.items():
        verdict = Text(result.verdict, _VERDICT_STYLES[result.verdict])
        reason = f" ({result.reason})" if result.reason else ""
        console.print(Text.assemble(f"{_PROMISE_LABELS[name]}: ", verdict, reason), soft_wrap=True)
        for violation in result.violations:
            console.print(f"     {escape_controls(violation)}", soft_wrap=True)
        if unlisted_count := result.violation_count - len(result.violations):
            console.print(f"     and {unlisted_count:,} more")


def _list_scale_notes(report: Report) -> list[str]:
    notes = []
    if report.time_scale != 1:
        notes.append(
            f"Hours and seconds are the workload's: {report.time_scale:g} pass in each real one."
        )
    if report.size_scale < 1 and report.cpu_seconds_per_gb is not None:
        notes.append(
            f"Bytes are those really sent, {report.size_scale:g} of the workload's. The fixed cost "
            "of such small updates inflates CPU time per GB: see cpu_ms_per_update."
        )
    return notes


def _format_number(value: float | None, specifier: str = ".3f") -> str:
    return "-" if value is None else format(value, specifier)


def _format_percentiles(values: Percentiles | None) -> str:
    return f"p50 {values.p50:.2f}, p99 {values.p99:.2f}, max {values.max:.2f}" if values else "-"


def _format_traffic(rate: float | None, box_upload_rate: float | None) -> str:
    text = _format_number(rate, ",.2f")
    if rate and box_upload_rate and box_upload_rate >= 1.05 * rate:
        text += f" (1/{box_upload_rate / rate:.1f} of what boxes send)"
    return text


def _format_metrics(report: Report) -> dict[str, str]:
    metrics = {
        "worst_useful_share": _format_number(report.worst_useful_share),
        "worst_share": _format_number(report.worst_share),
        "updates_per_hour": _format_number(report.updates_per_hour, ",.0f"),
        "updates_per_hour_bound": _format_number(report.updates_per_hour_bound, ",.0f"),
        "slow_box_participation": _format_number(report.slow_box_participation),
        "publish_lag_seconds": _format_percentiles(report.publish_lag_seconds),
        "lease_gap_seconds": _format_number(report.lease_gap_seconds, ".2f"),
        "ack_latency_seconds": _format_percentiles(report.ack_latency_seconds),
        "online_ack_latency_seconds": _format_percentiles(report.online_ack_latency_seconds),
        "updates_per_second": _format_number(report.updates_per_second, ",.1f"),
        "ingest_mb_per_second": _format_number(report.ingest_mb_per_second, ",.2f"),
        "cpu_ms_per_update": _format_number(report.cpu_ms_per_update, ",.2f"),
        "box_upload_mb_per_second": _format_number(report.box_upload_mb_per_second, ",.2f"),
        "box_download_mb_per_second": _format_number(report.box_download_mb_per_second, ",.2f"),
        "first_download_mb_per_second": _format_number(report.first_download_mb_per_second, ",.2f"),
        "upload_fraction": _format_number(report.upload_fraction, ".4f"),
        "download_fraction": _format_number(report.download_fraction, ".4f"),
        "mean_work_fraction": _format_number(report.mean_work_fraction, ".2f"),
        "central_ingress_mb_per_second": _format_traffic(
            report.central_ingress_mb_per_second, report.box_upload_mb_per_second
        ),
        "central_egress_mb_per_second": _format_traffic(
            report.central_egress_mb_per_second, report.box_upload_mb_per_second
        ),
        "cpu_seconds_per_gb": _format_number(report.cpu_seconds_per_gb, ",.1f"),
        "peak_rss_mb": _format_number(report.peak_rss_mb, ",.0f"),
        "gateway_cpu_seconds_per_gb": _format_number(report.gateway_cpu_seconds_per_gb, ",.1f"),
        "gateway_peak_rss_mb": _format_number(report.gateway_peak_rss_mb, ",.0f"),
        "recomputed_version_count": _format_number(report.recomputed_version_count or None, ","),
    }
    return {key: value for key, value in metrics.items() if value != "-"}


def _create_task_table(report: Report) -> Table:
    has_quality = any(task.quality for task in report.tasks.values())
    table = Table("task", box=None, pad_edge=False)
    for title in ["versions", "updates", "share", "useful", "slow"] + ["quality"] * has_quality:
        table.add_column(title, justify="right")
    for name, task in report.tasks.items():
        quality = f"{task.quality[0]:.2f} -> {task.quality[-1]:.2f}" if task.quality else "-"
        table.add_row(
            Text(escape_controls(name)),
            str(task.version_count),
            f"{task.update_count:,}",
            _format_number(task.worst_share),
            _format_number(task.worst_useful_share),
            _format_number(task.slow_box_participation, ".2f"),
            *[quality] * has_quality,
        )
    return table
