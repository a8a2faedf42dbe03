"""The messages and values that batches and snapshots of log formats 1 to 3 contain."""
