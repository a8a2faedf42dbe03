"""The cells of a cluster. Each has its own log, and owns some sites."""

# In a node's request to a coordinator: the cell that it means. A port can pass to another cell.
CELL_HEADER = "Lomara-Cell"
ROOT_CELL = 0
MAX_CELL_COUNT = 32
