"""One round: whose gradients count, how they are summed, and when the leader stops waiting."""
