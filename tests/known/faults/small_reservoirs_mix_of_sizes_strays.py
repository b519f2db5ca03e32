"""8033. In a small reservoir, a size's share of the replays strays by over 0.04.

Promise (docs/reference/guarantees.md): each trainer's mix matches what was offered, by size too.

What happens, in real buffers: reservoirs of 1.2 MB replay samples of 0.1, 0.34 and 0.96 MB. The control has
room for 4 MB.

Cause: one sample of each size does not fit at once: journal/fair-draws-left-open.md.
"""

from collections import Counter

from _rig import CONTROL, main


def check(top):
    from tests.stager.test_sizes import SHARES, replayed_by_each, shares

    found = shares(sum(replayed_by_each(4e6 if CONTROL else 1.2e6, 120), Counter()))
    errors = [round(own - due, 3) for own, due in zip(found, SHARES)]
    return max(map(abs, errors)) > 0.04, f"the shares are off by {errors}"


main(check)
