"""Faults injected into the real processes of a local cluster."""
