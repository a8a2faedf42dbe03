"""Boxes: their connections, their sites' rules and their receipts."""
