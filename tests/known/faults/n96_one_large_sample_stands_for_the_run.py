"""N96. Very large samples are too few in a small reservoir.

Promise (docs/reference/guarantees.md): each trainer's mix matches what was offered, by size too.

What happens, in real buffers: with room for 1.2 MB, many reservoirs replay no sample of 0.96 MB in a hundred
draws, though an eighth of the samples are such. The control has room for 4 MB.

Cause: one sample of each size does not fit at once (stager/samples/sizes.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.stager.test_sizes import SIZES, replayed_by_each

    without = sum(not each[max(SIZES)] for each in replayed_by_each(4e6 if CONTROL else 1.2e6, 30))
    return without > 0, f"{without} of 30 reservoirs replayed no large sample"


main(check)
