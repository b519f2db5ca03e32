"""Showing a run to people: the overview, its verdict, and the terminal, browser and metrics views of it."""
