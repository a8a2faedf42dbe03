"""The API's bodies for a cluster's cells."""

from typing import Annotated

from msgspec import Meta, Struct

from lomara.protocol.cells import MAX_CELL_COUNT

CellNumber = Annotated[int, Meta(ge=0, lt=MAX_CELL_COUNT)]


class CellStatus(Struct):
    number: int  # The root has 0.
    leader: str | None  # Null if no leader has answered. The counts are then 0.
    epoch: int = 0
    is_linked: bool = False  # Its leader has a link to the root's, or is the root's.
    site_count: int = 0
    box_count: int = 0
    online_box_count: int = 0
    lease_count: int = 0  # Running leases.


class SiteCellRequest(Struct, forbid_unknown_fields=True):
    # Null: a new site goes to the cell with the fewest sites, and any other stays where it is.
    cell: CellNumber | None = None


class SiteCell(Struct):
    site: str
    cell: int  # That owns the site now.
    target_cell: int | None = None  # While the site is moving, until that cell has committed it.
