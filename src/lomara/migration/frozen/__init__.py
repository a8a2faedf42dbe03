"""The types and rules of log formats 1 to 3, as commit 9d0441e replayed them.

Stored logs depend on every rule here, including its bugs, so none may change. The package imports
nothing else of lomara. Its modules have their names from that commit, without the observers, the
orders and whatever else a replay does not reach.
"""
