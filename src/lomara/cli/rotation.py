"""`lomara certificate rotate`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.options import DEFAULT_CLUSTER_DIRECTORY, ClusterDirectoryOption

if TYPE_CHECKING:
    from lomara.config import ClusterConfig
    from lomara.deployment.initialize import ClusterDirectory

app = typer.Typer(no_args_is_help=True, help="Replace the authorities and the nodes' keys.")

ForceOption = Annotated[
    bool, typer.Option("--force", help="Continue although that cuts off whoever is not ready.")
]
_RESTART = (
    "Copy *.crt, *.key and *.secret from each directory in {}/nodes to its machine, and restart "
    "the nodes in turn."
)


def _open_directory(path: Path) -> "tuple[ClusterDirectory, ClusterConfig]":
    import asyncio

    from lomara.deployment.initialize import ClusterDirectory
    from lomara.deployment.reissue import find_latest_cluster

    directory = ClusterDirectory(path)
    return directory, asyncio.run(find_latest_cluster(directory))


@app.command("start")
def start_rotation(directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Create new authorities, which the nodes then trust beside the old ones."""
    from lomara.deployment import rotation

    rotation.start_rotation(*_open_directory(directory))
    print(
        _RESTART.format(directory),
        "Wait 10 minutes, so that boxes and gateways fetch the new authorities, and run "
        "`lomara certificate rotate switch`.",
    )


@app.command("switch")
def switch_authorities(
    force: ForceOption = False, directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY
) -> None:
    """Give the nodes new keys. Boxes and gateways then renew their certificates."""
    from lomara.deployment import rotation

    rotation.switch_authorities(*_open_directory(directory), force=force)
    print(
        _RESTART.format(directory),
        "Then have every user run `lomara user renew`, and run `lomara certificate rotate finish`. "
        f"Replace each copy of {directory} and of its operator/.",
    )


@app.command("finish")
def finish_rotation(
    force: ForceOption = False, directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY
) -> None:
    """Retire the old authorities, and with them every key that they have signed."""
    from lomara.deployment import rotation

    rotation.finish_rotation(*_open_directory(directory), force=force)
    print(_RESTART.format(directory), "Each then refuses the old keys.")


@app.command("status")
def show_status(directory: ClusterDirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Show the next step, and who still has a certificate of the old authority."""
    from lomara.deployment import rotation
    from lomara.deployment.initialize import ClusterDirectory

    cluster_directory = ClusterDirectory(directory)
    cluster_directory.load_config()
    stage = rotation.get_stage(cluster_directory)
    if stage == "idle":
        print("No rotation is in progress.")
    elif stage == "started":
        print("The next step is `switch`, once the nodes have restarted.")
    else:
        outdated = rotation.fetch_outdated_certificates(cluster_directory)
        print("The next step is `finish`, once the nodes have restarted.")
        for description in rotation.describe_outdated_certificates(outdated):
            print(f"Not renewed: {description}")
