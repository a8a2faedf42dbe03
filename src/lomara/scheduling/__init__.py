"""Entitlement, dominant resource fairness, placement and preemption. No I/O."""
