"""Message types, error codes and the tensor format."""
