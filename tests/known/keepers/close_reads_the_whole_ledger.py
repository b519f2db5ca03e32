"""At a close, a keeper reads all of its ledger again, though it has checked each file before.

The promise: ending a run takes no longer after a day than after a minute.

The cause: its exit status says that the copy is sound, and only reading finds a flipped bit (`LedgerRepair.check_again`).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.storage.test_ledger_repair import SEGMENTS, Keeper

keeper = Keeper()
keeper.start(scrub_mb_s=0.01)
keeper.world.run(20, lambda: keeper.copy.caught_up)
keeper.read.clear()
keeper.copy.check_again()
keeper.world.run(20, lambda: keeper.copy.caught_up)
print(f"At the close it read {len(set(keeper.read))} of {SEGMENTS} segments")
sys.exit(int(len(set(keeper.read)) == SEGMENTS))
