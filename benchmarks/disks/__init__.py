"""A sweep of damage to the keepers' disks: see main.py."""
