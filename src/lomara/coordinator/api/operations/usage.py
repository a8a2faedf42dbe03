"""The report of device time and bytes."""

import re
from collections.abc import Iterator
from typing import get_args

from lomara.coordinator.api.access import can_access_site, can_access_tenant
from lomara.coordinator.api.calls import Call, Query
from lomara.core.site_state import TaskRecord, Usage
from lomara.core.tasks.usage import get_month
from lomara.protocol.errors import LomaraError
from lomara.protocol.usage_api import UsageDimension, UsageQuery, UsageReport, UsageRow

# Bounds the size of a response.
MAX_ROW_COUNT = 100_000

_RowKey = tuple[str | None, str | None, str | None, str | None, str | None]


def _parse_month(name: str, text: str) -> str:
    match = re.fullmatch(r"([0-9]{4})-(0?[1-9]|1[0-2])", text.strip())
    if match is None:
        raise LomaraError("invalid", f"{name} is {text!r}; expected YYYY-MM, such as 2027-01")
    return f"{match[1]}-{int(match[2]):02}"


def _parse_dimensions(text: str) -> set[str]:
    dimensions, expected = set(text.lower().replace(",", " ").split()), get_args(UsageDimension)
    if not dimensions.issubset(expected):
        raise LomaraError(
            "invalid", f"group_by is {text!r}; expected any of {', '.join(expected)}, with commas"
        )
    return dimensions | {"tenant"} if "task" in dimensions else dimensions


def _list_records(call: Call) -> Iterator[tuple[str, TaskRecord]]:
    """Yield (task ID, record) for the tenants that the caller may access."""
    for key, records in list(call.state.task_records.items()):
        for record in list(records):
            if can_access_tenant(call.identity, record.spec.tenant):
                yield key.partition("/")[2], record


def _add_usage(rows: dict[_RowKey, UsageRow], key: _RowKey, usage: Usage | UsageRow) -> None:
    row = rows.get(key) or rows.setdefault(key, UsageRow(*key))
    row.device_seconds += usage.device_seconds
    row.revoked_seconds += usage.revoked_seconds
    row.upload_bytes += usage.upload_bytes
    row.download_bytes += usage.download_bytes


def _check_row_count(rows: dict[_RowKey, UsageRow]) -> None:
    if len(rows) > MAX_ROW_COUNT:
        raise LomaraError(
            "too_large",
            f"the report has over {MAX_ROW_COUNT} rows; select fewer months or dimensions",
        )


def get_usage(call: Call) -> UsageReport:
    query = call.decode_body(UsageQuery)
    first = get_month(call.state.wall_time) if query.month is None else query.month
    first = _parse_month("month", first)
    last = first if query.last_month is None else _parse_month("last_month", query.last_month)
    if last < first:
        raise LomaraError("invalid", f"last_month={last} precedes month={first}")
    rows: dict[_RowKey, UsageRow] = {}
    report = UsageReport(first, last, [], [])
    call.builder.add_steps(_sum_usage(call, _parse_dimensions(query.group_by), rows, report))
    report.rows = call.builder.create_list(_sort_rows(rows))
    return report


def _sort_rows(rows: dict[_RowKey, UsageRow]) -> Iterator[UsageRow]:
    for key in sorted(rows, key=lambda key: [part or "" for part in key]):
        yield rows[key]


def _sum_usage(
    call: Call, dimensions: set[str], rows: dict[_RowKey, UsageRow], total: UsageReport
) -> Iterator[None]:
    """Fill `rows` and total.recorded_months, in one step for each record and each cell."""
    identity, first, last = call.identity, total.month, total.last_month
    recorded_months = set()
    for task_id, record in _list_records(call):
        spec = record.spec
        tenant = spec.tenant if "tenant" in dimensions else None
        task = spec.name if "task" in dimensions else None
        # A site's training time would reveal the size of its data.
        has_site = "site" in dimensions and not (spec.privacy and identity.role == "member")
        for month, sites in record.usage.items():
            if any(can_access_site(identity, site) for site in sites):
                recorded_months.add(month)
            if not first <= month <= last:
                continue
            prefix = (month if "month" in dimensions else None, tenant, task, task and task_id)
            for site, usage in sites.items():
                if can_access_site(identity, site):
                    _add_usage(rows, (*prefix, site if has_site else None), usage)
            _check_row_count(rows)
        yield
    for report in call.decode_cell_answers(UsageReport):
        if report.month != first:
            raise LomaraError("stale", f"a cell is in month {report.month}; expected {first}")
        recorded_months.update(report.recorded_months)
        for row in report.rows:
            _add_usage(rows, (row.month, row.tenant, row.task, row.task_id, row.site), row)
        _check_row_count(rows)
        yield
    total.recorded_months = sorted(recorded_months)


QUERIES: tuple[Query, ...] = (get_usage,)
