"""`lomara agent`."""

from pathlib import Path
from typing import Annotated

import typer


def start_agent(
    policy: Annotated[Path, typer.Argument(help="The site's policy file.")],
    token: Annotated[
        str | None,
        typer.Option(envvar="LOMARA_TOKEN", help="A site token. Needed on the first start only."),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The box name to enrol under. Default: the host name.")
    ] = None,
) -> None:
    """Run one real box, with the trainers and datasets that its policy file allows."""
    from lomara.agent.site.policy import load_policy
    from lomara.agent.site.service import run_agent
    from lomara.runtime.process import run_process

    site_policy = load_policy(policy)
    run_process("agent", lambda: run_agent(policy, site_policy, token, name))
