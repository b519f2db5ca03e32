"""`python -m benchmarks chaos`: main.py says what it measures, and the other files are its parts."""
