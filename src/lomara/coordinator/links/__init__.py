"""The leader's links to the workers of nodes and gateways."""
