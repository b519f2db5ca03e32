"""A gradient's way from autograd into the vector that the stager sums."""
