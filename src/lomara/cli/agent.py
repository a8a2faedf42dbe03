"""`lomara agent`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from lomara.cli.options import ProbeAddressOption, TokenFileOption, select_token


def start_agent(
    policy: Annotated[Path, typer.Argument(help="The site's policy file.")],
    token: Annotated[
        str | None,
        typer.Option(envvar="LOMARA_TOKEN", help="A site token. Needed on the first start only."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The box name to enrol under. Default: the host name.")
    ] = None,
    token_file: TokenFileOption = None,
    probe_address: ProbeAddressOption = None,
) -> None:
    """Run one real box, with the trainers and datasets that its policy file allows."""
    from lomara.agent.site.policy import load_policy
    from lomara.agent.site.service import run_agent
    from lomara.runtime.probes import run_with_probes
    from lomara.runtime.process import run_process

    site_policy = load_policy(policy)
    serve = partial(run_agent, policy, site_policy, select_token(token, token_file), name)
    run_process("agent", partial(run_with_probes, probe_address, serve))
