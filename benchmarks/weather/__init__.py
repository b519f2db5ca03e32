"""`python -m benchmarks weather`: main.py says what it measures, and the other files are its parts.

`schedule` says what befalls which node, and when. `run` takes one system through one schedule, on the nodes
of a `machine`, with the processes of `roles`. `means` checks every update, and `figures` has the numbers.
"""
