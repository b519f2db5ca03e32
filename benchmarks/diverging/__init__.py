"""`python -m benchmarks diverging`: main.py says what it measures, and the other files are its parts."""
