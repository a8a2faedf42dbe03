"""One replica of the log: following, taking over and leading."""
