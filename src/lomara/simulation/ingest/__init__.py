"""`lomara bench ingest`: the capacity of the update path, with one task and no training."""
