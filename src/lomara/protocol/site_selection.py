"""The keys `sites` and `evaluation_sites`: a list of sites, or of `!site` for all others."""

from typing import Annotated

from msgspec import Meta

SiteItem = Annotated[
    str,
    Meta(
        pattern=r"^!?[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z",
        description="a site's name, or `!` and the name of a site to exclude",
    ),
]
SiteSelection = Annotated[tuple[SiteItem, ...], Meta(min_length=1, max_length=4096)]


def is_exclusion(selection: SiteSelection) -> bool:
    return selection[0].startswith("!")


def is_site_selected(selection: SiteSelection | None, site: str | None) -> bool:
    """`site` is None for a site that no selection names."""
    if selection is None:
        return True
    if is_exclusion(selection):
        return site is None or f"!{site}" not in selection
    return site in selection


def list_named_sites(*selections: SiteSelection | None) -> list[str]:
    items = (item for selection in selections for item in selection or ())
    return list(dict.fromkeys(item.removeprefix("!") for item in items))


def validate_selection(key: str, selection: SiteSelection | None) -> None:
    if isinstance(selection, str):  # Only the constructor of a TaskSpec accepts one.
        raise ValueError(f"key `{key}`: expected a list, such as [{selection!r}]")
    if selection and len({item.startswith("!") for item in selection}) > 1:
        raise ValueError(
            f"key `{key}`: expected only sites to use, or only sites to exclude, each with `!`"
        )
