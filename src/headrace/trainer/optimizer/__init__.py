"""The user's optimizer and scheduler: stepping them alike on every replica, and resuming them."""
