"""What the leader adds to each version, and to a takeover, as the grid grows."""
