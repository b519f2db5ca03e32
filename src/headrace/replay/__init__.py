"""`headrace replay`: a simulation that reads saved files."""
