"""Recomputes real clusters' versions and metrics in plain NumPy, for all pairs of features."""
