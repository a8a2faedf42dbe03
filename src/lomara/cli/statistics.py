"""`lomara datasets` and `lomara task arrays`."""

from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from lomara.cli.options import JsonOption, ProfileOption, TaskArgument
from lomara.cli.output import (
    create_client,
    describe_shapes,
    format_value,
    print_json,
    print_table,
    print_warning,
)
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.client.arrays import SummedArrays

_MAX_PRINTED_VALUE_COUNT = 32


def list_datasets(
    tenant: Annotated[str | None, typer.Option(help="Default: a member's own tenant.")] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the datasets that a tenant may use, and what each site allows with them."""
    offers = create_client(profile).list_datasets(tenant)
    if as_json:
        print_json(offers)
        return
    print_table(
        (
            "dataset",
            "site",
            "boxes",
            "available",
            "code",
            "scalars",
            "arrays",
            "min count",
            "requires",
        ),
        [
            (
                offer.dataset,
                offer.site,
                offer.box_count,
                offer.available_count,
                offer.trainers + ["(bundles)"] * offer.runs_bundles,
                "unknown" if offer.scalars is None else offer.scalars,
                describe_shapes(offer.arrays),
                offer.min_array_count,
                offer.privacy
                and {x: y for x, y in msgspec.to_builtins(offer.privacy).items() if y},
            )
            for offer in offers
        ],
    )


def describe_values(array: Any) -> str:
    if array.size > _MAX_PRINTED_VALUE_COUNT:
        return f"{array.size} values that sum to {format_value(float(array.sum()))}"
    if array.ndim == 0:
        return format_value(float(array))
    return f"[{' '.join(map(describe_values, array))}]"


def _print_aurocs(rows: dict[str, "SummedArrays"], name: str, as_json: bool) -> None:
    from lomara.metrics import compute_auroc

    try:
        rows["(all)"][name]  # Its error says why the array is missing.
        results = {site: compute_auroc(sums[name]) for site, sums in rows.items() if name in sums}
    except (KeyError, ValueError) as error:
        raise LomaraError("invalid", f"--auroc {name}: {error.args[0]}") from error
    if as_json:
        print_json(results)
        return
    print_table(
        ("site", "auroc", "standard error", "binning error", "negatives", "positives"),
        [
            (site, x.value, x.standard_error, x.binning_error, x.negative_count, x.positive_count)
            for site, x in results.items()
        ],
    )


def show_arrays(
    task: TaskArgument,
    version: Annotated[str, typer.Option(help="A number, `latest` or `best`.")] = "latest",
    auroc: Annotated[
        str | None, typer.Option(metavar="ARRAY", help="Show the AUROC of these counts of scores.")
    ] = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the sums of a version's arrays, over all boxes and for each site."""
    from lomara.cli.model import parse_version

    arrays = create_client(profile).get_arrays(
        task, parse_version(version), on_warning=print_warning
    )
    if not arrays.shapes:
        raise LomaraError("not_found", f"task {task!r} declares no [arrays]")
    rows = {"(all)": arrays, **arrays.sites}
    if auroc is not None:
        _print_aurocs(rows, auroc, as_json)
        return
    items = [
        (name, site, sums.box_counts[name], sums.sample_counts[name], sums[name])
        for name in arrays.shapes
        for site, sums in rows.items()
        if name in sums
    ]
    if as_json:
        keys = ("array", "site", "box_count", "sample_count", "sum")
        print_json([dict(zip(keys, (*x[:-1], x[-1].tolist()), strict=True)) for x in items])
    else:
        headers = ("array", "site", "boxes", "samples", "sum")
        print_table(headers, [(*item[:-1], describe_values(item[-1])) for item in items])
