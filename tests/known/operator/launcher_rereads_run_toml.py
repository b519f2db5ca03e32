"""Editing run.toml for the next launch, while `headrace run` is going, keeps that launch from ever ending.

Promised: docs/configuration.md, of run.toml: "A process reads it once, as it starts." docs/reference/commands.md, of
`headrace run`: "It ends the stream when every rank's process has exited".

What happens: a run is made by `headrace init`, so `simulation.ranks` is 0. While it trains, `tls = "all"` is put in
run.toml, which is valid and is meant for the next launch. No process is restarted. The simulation ends with 0, and the
launcher never ends the stream: it prints "Waiting for samples" for ever, and says nothing of the file. `headrace stop`
is refused. A typo that is left in the file makes the launcher exit with 2 at the close, killing
a trainer that is still saving its results.

Cause: launch/local.py calls `Run.open(self.directory)` anew in `status`, `_follow` and `wait`, as launch/reaper.py does
in `reap`. `_follow` suppresses the error, or is refused by the keepers since the links' key has changed.

With the argument `control`, a harmless setting is edited instead.
"""

from _tools import CONTROL, edit, use_rig

use_rig("reports")

from _rig import Place, conclude, last_lines, python, until, wait

from headrace.launch.rundir import free_keepers

with Place() as place, free_keepers(1) as keepers:
    place.write(
        "simulate.py", (place.path / "simulate.py").read_text() + "print('the simulation has ended')\n"
    )
    place.run("init", "run", "--keepers", keepers[0])
    launcher = place.start(
        "run", "run", "--simulation", python("simulate.py", 300), "--training", python("train.py")
    )
    if not until(lambda: place.status("run").get("version", -1) > 0, 40) or "has ended" in launcher.said():
        conclude(2, f"The run did not train in time: {last_lines(launcher.said())!r}")
    edit(place.path / "run", *(("grace_ms", "20") if CONTROL else ("tls", '"all"')))
    if not until(lambda: "has ended" in launcher.said(), 60):
        conclude(2, "The simulation did not end.")
    code, said = wait(launcher, 50), last_lines(launcher.said(), 1)
conclude(
    int(code != 0),
    f"50 s after the simulation's end, the launcher still said {said!r}"
    if code is None
    else f"The launcher exited with {code}.",
)
