"""The history checker and the entitlement oracle."""
