"""The faults. Each strikes, waits, and undoes what restarting processes cannot. deck.py has their odds."""
