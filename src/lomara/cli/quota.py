"""`lomara quota`."""

import re
from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption
from lomara.cli.output import (
    create_client,
    format_size,
    print_json,
    print_result,
    print_table,
    print_warning,
)
from lomara.protocol.errors import LomaraError

app = typer.Typer(no_args_is_help=True, help="Limit what each tenant stores.")

_UNIT_BYTES = {"mb": 10**6, "gb": 10**9, "tb": 10**12, "mib": 2**20, "gib": 2**30, "tib": 2**40}


def parse_size(text: str) -> int | None:
    if text.strip().lower() == "none":
        return None
    match = re.fullmatch(r"([0-9]{1,15}(?:\.[0-9]+)?)\s*([a-z]+)", text.strip().lower())
    if match is None or match[2] not in _UNIT_BYTES:
        raise LomaraError(
            "invalid", f"expected a size in MB, GB or TB, such as 500GB, or `none`; got {text!r}"
        )
    return round(float(match[1]) * _UNIT_BYTES[match[2]])


@app.command("list")
def list_quotas(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List each tenant's reserved storage and quota."""
    quotas = create_client(profile).admin.list_quotas()
    if as_json:
        print_json(quotas)
        return
    print_table(
        ("tenant", "reserved", "quota"),
        [
            (
                item.tenant,
                format_size(item.reserved_bytes),
                "none" if item.storage_bytes is None else format_size(item.storage_bytes),
            )
            for item in quotas
        ],
    )


@app.command("set")
def set_quota(
    tenant: str,
    size: Annotated[str, typer.Argument(help="Such as 500GB, or `none`.")],
    force: Annotated[
        bool, typer.Option("--force", help="Accept a tenant that has no task or member yet.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Set a tenant's storage quota. A lower one deletes nothing."""
    quota_bytes, admin = parse_size(size), create_client(profile).admin
    admin.set_quota(tenant, quota_bytes, force=force)
    text = "no storage quota" if quota_bytes is None else f"a quota of {format_size(quota_bytes)}"
    result = {"tenant": tenant, "storage_bytes": quota_bytes}
    print_result(as_json, result, f"Tenant {tenant} has {text}.")
    for item in admin.list_quotas():
        if item.tenant == tenant and quota_bytes is not None and item.reserved_bytes > quota_bytes:
            reserved = format_size(item.reserved_bytes)
            print_warning(f"it has reserved {reserved}, so it can add nothing until it frees some")
