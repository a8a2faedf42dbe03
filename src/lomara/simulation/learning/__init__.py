"""Federated training in one process, to measure learning quality."""
