"""Benchmarks of learning quality: the tiny models and the production aggregation, in one process."""
