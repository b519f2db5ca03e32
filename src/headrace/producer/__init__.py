"""The library in a simulation's rank, and the ring that it shares with its feeder."""
