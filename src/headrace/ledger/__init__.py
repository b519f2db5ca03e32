"""Reading a run's records back: the fate of each sample, the audit, the checkpoint."""
