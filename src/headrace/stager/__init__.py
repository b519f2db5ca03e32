"""The process on a trainer node that deals samples, keeps the replay buffer and sums gradients."""
