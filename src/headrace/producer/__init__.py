"""The simulation side: the rank's library, its ring, and the feeder that drains it."""
