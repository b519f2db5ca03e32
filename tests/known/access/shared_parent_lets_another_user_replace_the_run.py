"""A run in a folder that a group may write in is accepted, and any member can then take its directory's place.

Promise (docs/reference/guarantees.md, "Who is kept out"): "Without the run's secret, nobody on the same machine
or network can read a model or a sample, or command a process". `init` and the launchers "refuse one that
belongs to another user, or in which others may have written".

What happens: `headrace init project/run` and `headrace run` say nothing of `project` having mode 2775, as a
group's folder on a cluster does. Another member of the group renames the live run's directory, and makes an
empty one of their own at its path. The keeper exits, training stops for good, and the run's processes go on
using the stranger's directory: they write the commit pointer and logs there, and look there for run.toml, and
for the orders of `headrace retrain`, which name a command for the launcher to run. `control`: the folder is
sticky, so the rename is refused. A refusal by `init` or the launcher also counts as right.

Cause: core/privacy.py, `make_private`, looks only at the directory itself. It makes missing parents with mode
755 for just this reason, but never looks at those that exist. The bridge does (`check_private`).
"""

import os
from pathlib import Path

from _rig import CONTROL, NOBODY, Stranger, cli, comes, launch, main, until, version


def take_its_place():
    try:
        os.rename("project/run", "project/aside")
    except OSError:
        return False
    os.mkdir("project/run")
    return True


def judge():
    os.mkdir("project")
    os.chown("project", 0, NOBODY)
    os.chmod("project", 0o3775 if CONTROL else 0o2775)
    if (made := cli("init", "project/run").done()).returncode:
        assert not CONTROL and "project" in made.text, made.text
        return False, f"it was refused: {made.last_line}"
    launcher = launch("project/run")
    until(lambda: version("project/run") > 20 or launcher.poll() is not None)
    if launcher.poll():
        assert not CONTROL and "project" in launcher.text, launcher.text
        return False, f"it was refused: {launcher.last_line}"
    before = version("project/run")
    real = "project/aside" if Stranger(take_its_place).leave() else "project/run"
    comes(lambda: False, 5)
    stopped_at = max(before, version(real))
    goes_on = comes(lambda: version(real) > stopped_at + 20, 20)
    theirs = [
        str(path) for path in Path("project/run").rglob("*") if path.is_file() and real != "project/run"
    ]
    return bool(theirs or not goes_on), (
        f"training {'went on' if goes_on else 'stopped'} after version {before}, and the run wrote "
        f"{len(theirs)} file(s) in the other user's directory {theirs}"
    )


main(judge)
