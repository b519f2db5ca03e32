"""Runs a workload on real processes and watches it from outside.

`workload` says what to run and `samples` what each sample holds. `drive` starts `rank` and `trainer`
under Headrace, with `faults` and a `watcher` beside them. What they all saw is the `evidence`, from which
`checks` judges the promises and `figures` works out the numbers.
"""
