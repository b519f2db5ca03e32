"""`headrace.follow`: a run's newest weights, for a program that has no part in the run."""
