"""The upload spool and the replicated blob store."""
