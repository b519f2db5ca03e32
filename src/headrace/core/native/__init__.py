"""The hot spots that are written in C, and the Python that calls them or stands in for them."""
