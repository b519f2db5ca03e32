"""A stager at full size: see main.py."""
