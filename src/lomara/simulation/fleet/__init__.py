"""Simulated boxes that run the agent's protocol code over their own throttled connections."""
