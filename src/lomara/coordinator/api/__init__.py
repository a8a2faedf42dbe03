"""The HTTP API. `routes.add_routes` is the entry point."""
