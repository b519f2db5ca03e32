"""A stager's samples: shuffling them, keeping them for replay and evaluation, and making batches."""
