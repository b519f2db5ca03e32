"""`headrace plan` says that the links limit the round, though faster ones change nothing.

Promise (docs/guides/sizing.md): the planner says what limits a job.

What happens: for the README's case of 1 M parameters it prints "The links limit the round", and the same round on links
of 25 and of 10,000 Gbit/s. The control has 100 M parameters and links of 1 Gbit/s, which do limit it.

Cause: cli/plan.py, `predict`, blames the links whenever int8 would be quicker.
"""

from _rig import *

PARAMETERS, GBIT_S = (10**8, 1) if CONTROL else (10**6, 25)


def plan(gbit_s):
    job = "--batch", 512, "--parameters", PARAMETERS, "--compute-ms", 50
    return must(command("plan", "big", *job, "--link-gbit-s", gbit_s))


def check():
    init("big")
    outputs = plan(GBIT_S), plan(10_000)
    given, fastest = (re.search(r"a version every (.*)", output)[1] for output in outputs)
    is_blamed = "The links limit the round" in outputs[0]
    return is_blamed and given == fastest, f"a version takes {given}, and {fastest} on the fastest links"


main(check)
