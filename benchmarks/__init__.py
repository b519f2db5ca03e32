"""Measurements of Headrace from outside, through its public API alone."""
