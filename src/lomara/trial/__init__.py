"""A task's rounds on one machine, with the agent's trainer runner and no cluster."""
