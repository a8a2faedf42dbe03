"""Update validation, accumulation and server optimizers."""
