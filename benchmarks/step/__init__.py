"""`python -m benchmarks step`: main.py says what it measures, and the other files are its parts.

`cases` lists what is run. `runs` starts `trainer` under Headrace or DDP, and the trainers write each batch on
the `board`. `timing`, `disturbances` and `memory` each take figures from a live run, and `replay` then checks
every mean that the run applied.
"""
