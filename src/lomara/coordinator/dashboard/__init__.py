"""The web dashboard: its assets, the soft state behind it, and a loopback proxy."""
