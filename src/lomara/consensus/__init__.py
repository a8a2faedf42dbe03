"""The etcd client, the epoch-fenced log and the member supervisor."""
