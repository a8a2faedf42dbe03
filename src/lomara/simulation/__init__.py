"""Workloads, the simulated fleet, fault injection and virtual time."""
