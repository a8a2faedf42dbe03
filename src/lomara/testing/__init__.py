"""Mocks and fixtures that both the tests and the benchmarks use. No program imports them."""
