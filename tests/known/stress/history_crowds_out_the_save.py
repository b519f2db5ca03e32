"""The earlier checkpoints take the room that the save of samples needs, so an orderly close saves none.

The promise: "At an orderly close [...] each stager saves a uniform draw" of up to `carry_over_mb`
(docs/guides/long-runs.md); earlier checkpoints give way "to fit [...] each keeper's disk" (docs/guides/recovery.md).

What happens: nothing else writes on the disk, and it holds four checkpoints and a whole save. The history grows
until less is free than the save takes, and stays while the samples, which cannot be made again, are lost.

The cause: `SPARE_BYTES` in `CheckpointHistory._thin` (protocol/log/checkpoint_history.py) is 128 MB, but by default
each stager writes 256 MB in the same directory.

With `control`, the disk is the same, and `checkpoint_history_mb` is set by hand to three checkpoints.
"""

import shutil

import _rig
from _rig import CONTROL, MB, until

SIZE_MB, DISK_MB = 25, 620


def check(rig):
    import headrace

    disk = rig.top / "disk"
    rig.mount(disk, DISK_MB * MB)
    rig.run = disk / "run"
    rig.create(training={"checkpoint_every_s": 1} | ({"checkpoint_history_mb": 80} if CONTROL else {}))
    rig.flag("large")
    launcher, commits = rig.launch(ballast_mb=SIZE_MB), set()
    until(
        lambda: commits.add(rig.committed()) or (len(commits) > 14 and rig.latest() > 90), "14 commits", 120
    )
    kept, free_mb = len(rig.checkpoints()), shutil.disk_usage(disk).free // MB
    rig.flag("finish")
    until(lambda: launcher.poll() is not None, "the close", 90)
    errors = rig.status()["carry_over_errors"]
    try:
        saved = len(headrace.SavedSamples(rig.run))
    except headrace.HeadraceError:
        saved = 0
    print(errors, [(path.suffix, path.stat().st_size // MB) for path in rig.run.glob("carry-over/*")])
    return saved < 1500, (  # a whole save has about 1,940
        f"on {DISK_MB} MB, {kept} checkpoints of {SIZE_MB} MB left {free_mb} MB free at the close; {saved} samples "
        f"were saved, and the launcher exited with {launcher.poll()}"
    )


_rig.main(check)
