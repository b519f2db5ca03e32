"""`python -m benchmarks topology`: main.py says what it measures, and the other files are its parts."""
