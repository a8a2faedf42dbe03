"""A check of the promises that shares no code with the product's clients or checker."""
