"""After a move that leaves a lost keeper out, readers count one current directory too few, and refuse.

The promise (docs/ledger.md): `audit`, `export` and `Ledger.open` refuse "with two or more directories out of
sight, in a copy that `move` left behind, or in an old backup". Of `move`: "One that is left out is taken to be
lost" (docs/reference/commands.md).

What happens: on a shared file system, keeper 2 is lost. The run is moved without it, resumed with `go-on`, and
closed. Both other directories are in sight and current, and their keepers exited with 0. `export` says that
"Only 1 of the 3 keepers' directories can be read here", and refuses.

The cause: `move_keepers` (launch/move.py) leaves the mark `unused` in the empty directory too. `Source.__init__`
(ledger/source.py) subtracts every marked directory from the number of pointers, though this one gave none.

With `control`, the run is resumed in the same way with no move.
"""

import shutil

import _rig
from _rig import CONTROL, command, must, until


def check(rig):
    rig.create(shared=True)
    rig.start_keepers()
    rig.start_workers()
    rig.commit_after(0)
    first = rig.close()
    shutil.rmtree(rig.home(2))
    if not CONTROL:
        must("move", rig.work, "--keepers", rig.addresses(8000))
    rig.reboot()
    rig.start_keepers(0, 1, options=["--resume", 1])
    rig.start_workers()
    until(lambda: "go-on" in (rig.status().get("waiting") or ""), "the keepers to wait")
    must("go-on", rig.work, "--without", 2)
    rig.commit_after(first + 20)
    last = rig.close(0, 1)
    code, said = command("export", rig.work)
    return (
        code != 0,
        f"two keepers closed at {last}, and exited with 0; export exited with {code}: {said[:95]}",
    )


_rig.main(check)
