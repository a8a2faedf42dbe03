"""`lomara gateway` and `lomara gateways`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import (
    JsonOption,
    ProbeAddressOption,
    ProfileOption,
    TokenFileOption,
    select_token,
)
from lomara.cli.output import create_client, format_size, print_json, print_table


def start_gateway(
    policy: Annotated[
        Path | None, typer.Argument(help="The gateway's policy file. Default: every default.")
    ] = None,
    token: Annotated[
        str | None,
        typer.Option(envvar="LOMARA_TOKEN", help="A site token. Needed on the first start only."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The name to enrol under. Default: HOST_NAME-gateway.")
    ] = None,
    token_file: TokenFileOption = None,
    probe_address: ProbeAddressOption = None,
) -> None:
    """Run a site's gateway, which serves the site's boxes and sends only their sums onward."""
    from lomara.gateway.policy import load_gateway_policy
    from lomara.gateway.service import run_gateway
    from lomara.runtime.probes import run_with_probes
    from lomara.runtime.process import run_process

    gateway_policy = load_gateway_policy(policy)
    serve = partial(run_gateway, gateway_policy, select_token(token, token_file), name)
    run_process("gateway", partial(run_with_probes, probe_address, serve))


def list_gateways(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List the gateways with their boxes and load."""
    gateways = create_client(profile).list_gateways()
    if as_json:
        print_json(gateways)
        return
    print_table(
        ("site", "gateway", "workers", "boxes", "load", "spool in use", "min_sum_size", "version"),
        [
            (
                gateway.site,
                gateway.name,
                gateway.worker_count or "offline",
                gateway.box_count,
                f"{gateway.load:.0%}",
                f"{format_size(gateway.reserved_bytes)} of {format_size(gateway.spool_bytes)}",
                gateway.min_sum_size or "",
                gateway.version,
            )
            for gateway in gateways
        ],
    )
