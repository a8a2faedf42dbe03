"""Evaluations: the panel, the leases that are due, and the ranking of versions."""
