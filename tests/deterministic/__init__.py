"""The production coordinator under seeded faults, in virtual time."""
