"""What is durable: which keeper leads, and the one compare-and-swap by which it records anything."""
