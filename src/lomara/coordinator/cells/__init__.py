"""What a coordinator does only in a cluster of several cells."""
