"""Several runs on one stream, and followers of one run."""
