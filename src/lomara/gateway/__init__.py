"""A site's gateway: an aggregator with one site's rights, which sends only sums to the cluster."""
