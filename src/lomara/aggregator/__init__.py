"""The aggregator worker: box connections, transfers and aggregations."""
