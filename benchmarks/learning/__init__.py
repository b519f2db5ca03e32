"""`python -m benchmarks learning`: main.py says what it measures, and the other files are its parts."""
