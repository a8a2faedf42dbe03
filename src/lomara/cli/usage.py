"""`lomara usage` and `lomara tenants`."""

from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption
from lomara.cli.output import create_client, format_size, print_json, print_table

_SECONDS_PER_HOUR = 3600


def show_usage(
    month: Annotated[
        str | None, typer.Option(metavar="YYYY-MM", help="In UTC. Default: the current month.")
    ] = None,
    last_month: Annotated[
        str | None, typer.Option(metavar="YYYY-MM", help="Add the months up to this one.")
    ] = None,
    group_by: Annotated[
        str, typer.Option("--by", help="Any of month, tenant, task and site, with commas.")
    ] = "tenant,task",
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show device time in slot-hours, and bytes. Deleted tasks are included."""
    report = create_client(profile).get_usage(month, last_month, group_by)
    if as_json:
        print_json(report)
        return
    if not report.rows:
        period = " to ".join(dict.fromkeys((report.month, report.last_month)))
        recorded = ", ".join(report.recorded_months) or "none"
        print(f"No usage is recorded for {period}. Months with usage: {recorded}.")
        return
    names = ["month", "tenant", "task", "site"]
    names = [name for name in names if any(getattr(row, name) for row in report.rows)]
    print_table(
        (*names, "slot-hours", "revoked", "uploaded", "downloaded"),
        [
            (
                *(getattr(row, name) for name in names),
                row.device_seconds / _SECONDS_PER_HOUR,
                row.revoked_seconds / _SECONDS_PER_HOUR,
                format_size(row.upload_bytes),
                format_size(row.download_bytes),
            )
            for row in report.rows
        ],
    )


def list_tenants(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """Compare the tenants. SHARE is device time over entitlement in the sliding window."""
    tenants = create_client(profile).list_tenants()
    if as_json:
        print_json(tenants)
        return
    print_table(
        ("tenant", "weight", "running tasks", "slots", "entitled", "share", "dominant share"),
        [
            (
                tenant.name,
                tenant.weight,
                tenant.running_task_count,
                tenant.running_slot_count,
                tenant.entitled_slot_count,
                tenant.window_share,
                f"{tenant.dominant_share:.1%} of {tenant.dominant_resource}",
            )
            for tenant in tenants
        ],
    )
