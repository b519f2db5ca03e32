"""What ordinary failures cost a run that nobody watches: see main.py."""
