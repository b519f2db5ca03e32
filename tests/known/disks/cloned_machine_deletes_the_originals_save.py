"""1018. The clone of a whole machine deletes the original's save, if both see one `carry_over_dir`.

The promise (docs/guides/long-runs.md): "A copy reads the original's last save under `carry_over_dir`, and never
deletes it."

What happens: a closed run's volume is cloned. The clone is mounted from a device of the same name, on a machine
of the same names, and resumed. With `beside` it is mounted from another device.

The cause: its inodes, its path and all that storage/volumes.py reads are the original's.
"""

import _rig
from _rig import CannotTell
from _volumes import snapshot, volume


def check(rig):
    rig.work, saves = rig.top / "volume" / "run", rig.top / "saves"
    with volume(original := rig.top / "original", rig.work.parent) as put_back:
        rig.create(keepers=1, shared=True, staging={"carry_over_dir": str(saves)})
        rig.start_keepers()
        rig.start_workers()
        rig.commit_after(0)
        closed_at = rig.close()
        if not (saved := set(saves.glob("*/*.samples"))):
            raise CannotTell("nothing was saved")
        snapshot(original, rig.work.parent, clone := rig.top / "clone")
        put_back(clone)
        rig.start_keepers(options=["--resume", "1"])
        rig.start_workers()
        rig.commit_after(closed_at)
        rig.close()
    gone = saved - set(saves.glob("*/*.samples"))
    return gone, f"the clone deleted {len(gone)} of the original's {len(saved)} files"


_rig.main(check)
