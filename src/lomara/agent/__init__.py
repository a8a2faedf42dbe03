"""The box agent: the protocol client, and the runtime for site-installed trainers."""
