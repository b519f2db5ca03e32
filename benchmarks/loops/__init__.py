"""Real models through each kind of training loop, against DDP. See main.py."""
