"""Are trainers kept busy, on a fair sample, when the work is uneven? See `main`."""
