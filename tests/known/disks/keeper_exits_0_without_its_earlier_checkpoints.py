"""A keeper that is started to mend a closed run exits with 0, though earlier checkpoints are still damaged.

The promises: "A keeper exits with 0 only if its own copy of the run is whole, and with 3 if the run has closed
and it is not" (docs/reference/commands.md). Earlier checkpoints are as safe "as the latest: on every keeper,
and read through and repaired in the background" (docs/guides/recovery.md).

What happens: after the close, the files in one keeper's `checkpoint/` are damaged. All three keepers are
started, that one two seconds before the others. All exit with 0. It has the latest checkpoint again, but of the
earlier ones only the few that the slow scrub reached, so `export --version` fails beside it.

The cause: `Keeper._is_whole` (keeper/keeper.py) calls `HistoryRepair.check_again` at the first tick, before any
peer has been heard. Each file then fails with nobody asked, and `HistoryRepair.caught_up`
(storage/history_repair.py) excuses it as one "that no keeper in reach has". It is not tried again when they come.

With `control`, the whole directory is lost instead, so that the keeper learns of the files from a peer.
"""

import json
import time

import _rig
from _rig import CONTROL, command, must, until


def check(rig):
    rig.create(training={"checkpoint_every_s": 0.3})
    rig.start_keepers()
    rig.start_workers()
    until(lambda: len(rig.status().get("checkpoints") or []) >= 14, "14 checkpoints")
    rig.close()
    listed = [
        row["version"] for row in json.loads(must("checkpoints", rig.machine(1), "--close", 1, "--json"))
    ]
    sound = {path.name: path.read_bytes() for path in rig.home(0).glob("checkpoint/*")}
    if CONTROL:
        rig.replace_disk(0)
    for path in rig.home(0).glob("checkpoint/*"):
        path.write_bytes(path.read_bytes()[:-8] + b"damaged!")
    rig.start_keepers(0)
    time.sleep(2)
    rig.start_keepers(1, 2)
    codes = rig.exits()
    now = {path.name: path.read_bytes() for path in rig.home(0).glob("checkpoint/*")}
    bad = sorted(int(name.split("-")[0]) for name in sound if now.get(name) != sound[name])
    bad = [version for version in bad if version in listed]
    code, said = command("export", rig.machine(0), "--close", 1, "--version", (bad or listed)[-1])
    return codes[0] == 0 and code != 0, (
        f"the keepers exited with {codes}; {len(bad)} of keeper 0's {len(listed)} checkpoints are still damaged; "
        f"export beside it exited with {code}: {said[:60]}"
    )


_rig.main(check)
