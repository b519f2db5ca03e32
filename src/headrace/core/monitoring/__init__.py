"""The numbers that people watch: metrics, losses, divergence and timelines."""
