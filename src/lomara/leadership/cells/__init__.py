"""What the leaders of the root and of the other cells decide about each other."""
