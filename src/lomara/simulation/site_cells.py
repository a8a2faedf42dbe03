"""The division of a workload's sites among cells."""

from collections.abc import Mapping


def divide_sites(box_counts: Mapping[str, int], cell_count: int) -> dict[str, int]:
    """Return each site's cell. The largest site goes first, to the cell with the fewest boxes."""
    totals = dict.fromkeys(reversed(range(cell_count)), 0)  # The root has other work too.
    site_cells = {}
    for site in sorted(box_counts, key=lambda site: -box_counts[site]):
        cell = site_cells[site] = min(totals, key=totals.__getitem__)
        totals[cell] += box_counts[site]
    return site_cells
