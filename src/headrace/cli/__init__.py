"""The `headrace` command: its verbs, the Slurm launcher and the demo."""
