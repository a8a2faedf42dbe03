"""Updates: their limits, and their commit into a round."""
