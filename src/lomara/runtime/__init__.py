"""Process set-up shared by servers and agents."""
