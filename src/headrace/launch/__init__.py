"""Makes a run directory, and starts, restarts and ends its processes. local.py is `headrace.LocalRun`."""
