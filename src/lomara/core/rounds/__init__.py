"""Rounds, from the first update to the published version."""
