"""Certificates, identities and roles."""
