"""A buffer with room for about 30 samples of very unlike sizes, which overflows for good, favours the small.

Promise: the mix that is used matches what was offered, by size too. Cause: blocks are evicted until the rest
fit, so a large one is more often the one that does not (journal/huge-samples.md).
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.stager import test_shortlist as rig

if __name__ == "__main__":
    rig.STOCK = sys.maxsize  # nothing is shed at the source
    nodes = [rig.Node(seed, 1) for seed in range(6)]
    rig.train(nodes, 600, 1)
    used = Counter(
        node.sizes[step] for node in nodes for step, fates in node.fates.items() if fates == ["used"]
    )
    shares = [used[nbytes] / used.total() for nbytes in rig.SIZES]
    print(f"shares of {[round(share, 3) for share in shares]} were used, for {list(rig.SHARES)}")
    sys.exit(max(abs(got - due) for got, due in zip(shares, rig.SHARES, strict=True)) > 0.03)
