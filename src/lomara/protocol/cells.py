"""The cells of a cluster. Each has its own log, and owns some sites."""

ROOT_CELL = 0
MAX_CELL_COUNT = 32
