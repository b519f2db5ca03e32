"""A replica's state in PyTorch: its weights and buffers, and how they are checked, saved and loaded."""
