"""A stager's part in training: its links to trainers, the all-reduce, and catching up."""
