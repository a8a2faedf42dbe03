"""The operations that the leader runs for the HTTP API, by entity."""
