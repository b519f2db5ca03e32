"""The library in the user's training loop."""
