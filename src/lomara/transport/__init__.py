"""The bulk transfer protocol."""
