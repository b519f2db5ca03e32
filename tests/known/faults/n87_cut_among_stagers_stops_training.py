"""N87. A network cut among stagers stops all training for seconds.

Promise (docs/reference/guarantees.md): a bad node or link "does not set the others' pace".

What happens, in the simulator: 16 stagers are cut into three sides, each of which reaches the keepers. No
version is made for over 2 s, which is ten rounds. The control has no cut.

Cause: the sides are found only by attempts that stall, one after another (protocol/round/cuts.py).
"""

from random import Random

from _rig import CONTROL, main


def check(top):
    from tests.simulator.grid import grid, rows, watch

    with grid(16) as site:
        names = [name for row in rows(site) for name in row]
        Random(0).shuffle(names)
        for side in range(0 if CONTROL else 3):
            cut_off = frozenset(names[side::3])
            site.network.cuts.append((cut_off, frozenset(names) - cut_off))
        gap_s, versions = watch(site, 6)
    return gap_s > 2, f"no version for {gap_s:.1f} s, and {versions} in 6 s"


main(check)
