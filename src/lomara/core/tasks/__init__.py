"""Tasks: their submission, changes, retention and accounts."""
