"""Random histories of closes, kills, retrains, copies and backups: see model.py."""
