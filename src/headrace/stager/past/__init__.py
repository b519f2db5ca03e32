"""How a stager comes by samples from before its time: from the last save, and from other stagers."""
