"""Dealing with a run from outside: its status, stopping it, and learning that it has closed."""
