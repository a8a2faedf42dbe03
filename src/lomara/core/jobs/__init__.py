"""Jobs: one task, or several merged tasks that are leased together."""
