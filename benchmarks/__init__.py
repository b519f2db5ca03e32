"""Measurements of Headrace. `python -m benchmarks` lists them, and docs/performance.md has their results."""
