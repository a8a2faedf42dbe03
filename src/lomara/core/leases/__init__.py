"""Leases, from the grant to the release and the decision."""
