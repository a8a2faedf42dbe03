"""The rules of release 0.5.0 for evaluations, and the conversion of their state."""
