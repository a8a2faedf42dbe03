"""What the root and the other cells send each other, and how each applies it."""
