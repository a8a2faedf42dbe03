"""Cluster configuration and node process management."""
