"""Roles of two commits are accepted in one run and train together, until a stager restarts: then nothing trains again.

Promised: "New versions come again once a majority of keepers and one trainer are up. Restarting processes is all it
takes." The handshake exists to refuse a peer of another version, with "check ... that both ends run one version".

What happens: the keeper and feeder are of this commit, and the training node still has a440781. (A `git pull` under a
live run mixes them too, the other way round, as `make` installs the checkout as editable.) Both call themselves 0.1.0
and protocol 2, so nothing is refused, and the run trains. The stager is killed and started again. Its first status
names the trainer's last gradient in the older form, so the keeper hangs up, declares it lost, and does so again each
time that it joins. `status` blames the trainer, as late or as not running, though nothing is wrong with it.
The only hint is "a message is not of this protocol" in the keeper's log, with no node's name.

Cause: `Status.orphans` in core/messages/rounds.py went from dict[int, int] to dict[int, tuple[int, int]], and
`PROTOCOL` in transport/handshake.py stayed at 2. Nothing ties that number to the messages' types.

With the argument `control`, all are of this commit. It needs the project's git history.
"""

import subprocess

from _tools import CONTROL, use_rig

use_rig("durability")

from _rig import HEADRACE, CannotTell, command, main, status, until, within

OLDER = "a440781"


def check(rig):
    from headrace.launch.rundir import free_keepers

    if subprocess.run(f"git archive {OLDER} src | tar -x -C {rig.top}", shell=True).returncode:
        raise CannotTell(f"there is no commit {OLDER} here")
    older = {} if CONTROL else {"PYTHONPATH": str(rig.top / "src")}

    def version():
        return status(rig.run).get("version", -1)

    def refused():
        return "one version" in rig.log("stager") + rig.log("keeper-0")

    with free_keepers(1) as keepers:
        rig.make_machines([], keepers)
        rig.start_keeper(0, rig.run)
        rig.start("feeder", [*HEADRACE, "feeder", rig.run])
        rig.start("stager", [*HEADRACE, "stager", rig.run], env=older)
        rig.start("trainer", rig.training, env=older | {"COMPUTE_S": "0"})
        rig.start("rank", rig.simulation, env={"HEADRACE_RANK": "0"})
        until(lambda: version() > 30 or refused(), "training")
        if refused():
            return False, "the older stager was refused, as being of another version"
        for _ in range(4):  # the kill must find a gradient on its way
            rig.kill("stager")
            before = version()
            rig.start("stager", [*HEADRACE, "stager", rig.run], env=older)
            if not within(25, lambda: version() > before + 30):
                alive = [name for name, process in rig.processes.items() if process.poll() is None]
                said = command("status", rig.run)[1].splitlines()[0]
                return (
                    True,
                    f"25 s after the restart, with {alive} up, it is at version {version()}: {said!r}",
                )
    return False, "training went on after each of four restarts"


main(check)
