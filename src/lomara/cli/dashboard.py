"""`lomara dashboard`."""

from typing import Annotated

import typer

from lomara.cli.options import ProfileOption


def run_dashboard(
    profile: ProfileOption = None,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="The loopback port. 0 selects a free one.")
    ] = 0,
) -> None:
    """Serve the dashboard to a browser on this machine, until interrupted."""
    import asyncio

    from lomara.coordinator.dashboard.proxy import serve_dashboard
    from lomara.security.profile import find_profile_directory, load_profile

    async def serve_until_cancelled() -> None:
        directory = profile or find_profile_directory()
        async with serve_dashboard(load_profile(directory), port) as url:
            print(f"Open this link, which works once: {url}", flush=True)
            await asyncio.Event().wait()

    asyncio.run(serve_until_cancelled())
