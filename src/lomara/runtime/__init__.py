"""Operating-system services for servers and agents: processes, files, logs and concurrency."""
