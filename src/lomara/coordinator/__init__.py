"""The coordinator server: log driver, HTTP API and dashboard."""
