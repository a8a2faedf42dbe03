"""The usage account of a Scenario."""

from datetime import UTC, datetime

from msgspec.structs import astuple

START_TIME = datetime(2026, 12, 31, 23, 58, tzinfo=UTC).timestamp()


def get_usage(state, task="task"):
    """Return (device seconds, revoked seconds, upload bytes, download bytes) by month and site."""
    return {
        (month, site): astuple(usage)
        for records in state.task_records.values()
        for record in records
        if record.spec.name == task
        for month, sites in record.usage.items()
        for site, usage in sites.items()
    }
