"""A fault-tolerant coordinator for many federated models on one shared fleet."""
