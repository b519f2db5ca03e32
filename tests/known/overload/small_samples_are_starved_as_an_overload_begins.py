"""Until an overload has been found, large samples are used many times as often as small ones.

Promise: "What is kept, and each trainer's mix of it, match what was offered: by region, time, size and kind"
(docs/reference/guarantees.md); `"uniform"` "gives every sample the same chance" (docs/configuration.md); and
`thinned` is fair (docs/troubleshooting.md).

What happens: with default settings and no fault, a rank puts 3,000 particles of 16 bytes and 100 tiles of 256 kB
each second, about ten times what the trainer takes. In the 30 to 120 s for which the load is in doubt, a tile's
chance of being used is several times a particle's. Those samples fill the reservoir, so replays repeat the same
skew afterwards. The control gives both kinds the same size.

Cause: stager/samples/unseen_queue.py. `_open_more` picks blocks with equal chances, which is fair only if every
block that is opened is used up. `postpone` closes an open block as soon as it is a period old. A block of one
large sample has been used whole by then, and one of a thousand small ones only in small part. What is left joins
the backlog, which `thin_backlog_to` then thins alike for all kinds.
"""

from _checker import join, shares
from _rig import CONTROL, CannotTell, Run, main

SECONDS, JUDGED_S = 45, 28


def check(top):
    run = Run(top, simulation__ranks=1, staging__carry_over_mb=0)
    run.keeper(), run.service("stager", "t"), run.service("feeder", "s")
    run.trainer(0, "t", size=32, compute="0.05")
    run.await_trainers(1)
    small, large = (8192, 8192) if CONTROL else (16, 1 << 18)
    run.rank(
        0, "s", seconds=SECONDS, puts=f"[('particles', 3000, {small}), ('tiles', 100, {large})]", wait="1"
    )
    run.await_close(SECONDS + 90)
    puts, wrong = join(run)
    early = shares([put for put in puts if put["t"] < JUDGED_S], lambda put: put["kind"])
    particles, tiles = early["particles"][0], early["tiles"][0]
    if wrong or not 0 < particles < 0.5:
        raise CannotTell(f"no overload, or the records disagree: {wrong}, {early}")
    served = [each[0] for batch in run.notes("trainer") for each in batch["samples"]]
    return not 1 / 3 < tiles / particles < 3, (
        f"of the first {JUDGED_S} steps, {tiles:.1%} of the tiles were used and {particles:.1%} of the particles; "
        f"tiles were 3.2% of what was put, and {served.count('tiles') / len(served):.1%} of all that was trained on"
    )


main(check)
