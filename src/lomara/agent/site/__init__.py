"""`lomara agent`: a real box, governed by its site's policy file."""
