"""What a process is told: run.toml, the run's directory and its environment."""
