"""A replica on a GPU. Its state stays there: only batches, gradients and updates cross the bus."""
