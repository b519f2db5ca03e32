"""The life of a run: who takes part in it, and how it ends."""
