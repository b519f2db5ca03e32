"""3010. A snapshot that is put back on a keeper's own device vouches for a laggard.

The promise (docs/ledger.md): "Where there may be later records, `audit`, `export` and `Ledger.open` refuse".

What happens: a snapshot of keeper 0's volume is taken, and keeper 2 stops. Keepers 0 and 1 commit more. The
snapshot is put back, and `export` beside it and a copy of keeper 2 writes old weights. With `beside` it is
mounted from another device.

The cause: its inodes, its times and all that storage/volumes.py reads are the original's.
"""

import re

import _rig
from _rig import command, shell
from _volumes import snapshot, volume


def check(rig):
    rig.create()
    with volume(original := rig.top / "original", point := rig.machine(0).parent) as put_back:
        rig.furnish(rig.machine(0))
        rig.start_keepers()
        rig.start_workers()
        rig.commit_after(0)
        snapshot(original, point, copy := rig.top / "snapshot")
        early = rig.commit_after(rig.commit_after(rig.commit_after(0)))
        rig.kill(2)
        latest = rig.commit_after(rig.commit_after(early + 50))
        rig.kill()
        put_back(copy)
        shell("cp", "-a", rig.home(2), rig.machine(0))
        code, said = command("export", rig.machine(0), "-o", rig.top / "model.pt")
    wrote = re.search(r"Wrote version (\d+)", said) if code == 0 else None
    return wrote and int(
        wrote[1]
    ) < latest, f"{latest} was committed; export exited with {code}: {said[:200]}"


_rig.main(check)
