"""The box agent and the trainer interface."""
