"""`lomara family`."""

from typing import Annotated

import typer

from lomara.cli.options import JsonOption, ProfileOption
from lomara.cli.output import create_client, format_wall_time, print_json, print_table
from lomara.protocol.api import Split
from lomara.protocol.errors import LomaraError

app = typer.Typer(no_args_is_help=True, help="Inspect merge families.")


@app.command("list")
def list_families(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List the merge families and the groups that train together."""
    families = create_client(profile).list_families()
    if as_json:
        print_json(families)
        return
    print_table(
        ("family", "split", "groups"),
        [
            (
                family.name,
                "waiting" if family.is_waiting else "measuring" if family.measuring else "decided",
                [",".join(group) for group in family.groups],
            )
            for family in families
        ],
    )


@app.command("splits")
def list_splits(profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List when and why each family was split, or stayed merged."""
    splits: dict[str, list[Split]] = {}
    for family in create_client(profile).list_families():
        splits.setdefault(family.name, []).extend(family.splits)
    if as_json:
        print_json(splits)
        return
    print_table(
        ("family", "time", "after version", "groups", "reason"),
        [
            (
                name,
                format_wall_time(split.wall_time),
                split.last_version,
                [",".join(group) for group in split.groups],
                split.reason,
            )
            for name, family_splits in splits.items()
            for split in family_splits
        ],
    )


@app.command("matrix")
def show_matrix(
    name: Annotated[str, typer.Argument(metavar="FAMILY")],
    tenant: Annotated[
        str | None, typer.Option(help="Whose family, if several tenants have one of this name.")
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the affinity matrix: how much each column's task helps each row's task."""
    families = [x for x in create_client(profile).list_families() if tenant in (None, *x.tenants)]
    matches = [family for family in families if family.name == name]
    if not matches:
        names = sorted({family.name for family in families})
        raise LomaraError("not_found", f"no family {name!r}; the families are {names}")
    if len(matches) > 1:
        tenants = [family.tenants[0] for family in matches]
        raise LomaraError("invalid", f"tenants {tenants} each have a family {name!r}; add --tenant")
    family = matches[0]
    if as_json:
        print_json(family)
    elif not family.affinity:
        print(f"{name} has not measured its affinities yet.")
    else:
        rows = zip(family.affinity_tasks, family.affinity, strict=True)
        header = ("", *family.affinity_tasks)
        print_table((), [header, *((task, *(f"{x:+.3f}" for x in row)) for task, row in rows)])
