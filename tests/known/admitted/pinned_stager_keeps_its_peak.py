"""A stager beside a CUDA trainer never gives back the memory that a pause needed.

Promise: memory is bounded and flat. A trainer is paused until its stager holds a log's worth of updates. Then
that memory should go back within 10 s, 8 versions and 2.5 checkpoint intervals. No GPU is needed, as the
stager knows only that its trainer says it pins. Cause: `keep_pages` is for good. `control` pauses the other.
"""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.system import test_memory as rig

WAIT_S = 45

node = 1 if "control" in sys.argv else 0
with tempfile.TemporaryDirectory() as scratch, rig.launch(Path(scratch, "run"), 2) as run:
    try:
        rig.see_all_train(run, 50)
        rig.level_before_a_pause(run, node)
        rig.see_all_train(run, 30)
    except AssertionError as error:
        print(f"the pause could not be made: {error}")
        sys.exit(2)
    end = time.monotonic() + WAIT_S
    while (held := rig.shared_bytes(run.pid(f"stager-{node}"))) > rig.RISEN - 8 * rig.MIB:
        if time.monotonic() > end:
            print(f"{WAIT_S} s after the pause the stager still holds {held / rig.MIB:.0f} MiB")
            sys.exit(1)
        time.sleep(0.5)
print(f"the stager is back at {held / rig.MIB:.0f} MiB")
