"""Known bug N8: a trainer with no stager leaves with status 0, though its checkpoint cannot be read.

The promise: "After any crash, training resumes from the latest committed version or a later one",
and `Trainer.close`: "This may be the last replica, so it waits for its version to be committed, and raises
`HeadraceError` if that cannot be done".

What happens: training rests at a committed version. The stager dies, the checkpoint rots on the keeper's disk,
and the trainer is asked to close. It warns and exits with 0, and no good copy of that version is left. In the
control the stager lives, and the checkpoint is saved again.

The cause: `LeavingWait.gives_up_check` (trainer/loop/ending.py) gives up at once when there is no stager, and
`check_saved` then goes by the commit that the trainer once heard of.
"""

import signal
import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(1, checkpoint_every_s=1, max_replays=0, max_age_s=2)
    until(60, lambda: c.held() > 30, "30 versions")
    c.order("quiet")

    def rests_at_a_commit():
        return time.time() - c.notes("version")[-1]["at"] > 3 and c.status()["committed"] == c.held()

    until(90, rests_at_a_commit, "training to rest at a commit")
    held = c.held()
    if not CONTROL:
        c.kill("stager-n0")
    file = max((c.run / "keeper-0").glob("checkpoint/*"), key=lambda path: path.stat().st_mtime)
    with file.open("r+b") as rotting:
        rotting.seek(-16, 2)
        rotting.write(b"\x55" * 16)
    c.signal(signal.SIGTERM, "trainer-n0")
    if not within(15, lambda: not c.is_alive("trainer-n0")):
        c.stager("n0")  # a trainer that waits for one is right to
    code = c.processes["trainer-n0"].wait(100)
    export = c.command("export", "-o", c.folder / "model.safetensors")
    said = export.stderr.strip().splitlines()[-1][:110] if export.returncode else "gives it"
    return (
        code == 0 and "heckpoint" in export.stderr,
        f"the trainer left version {held} with status {code}; export: {said}",
    )


main(judge)
