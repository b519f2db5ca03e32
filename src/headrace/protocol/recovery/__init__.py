"""Saving a state and getting one back: commits, restores, and catching up from a peer."""
