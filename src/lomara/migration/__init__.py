"""Reads the replicated state of log formats 1 to 3, and converts it to the current format.

`replica.EarlierReplica` is the entry point. Import it only after finding data of such a format.
"""
