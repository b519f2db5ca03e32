"""Resuming a run whose ledger was compacted by an older commit crashes the keeper in a traceback, again and again.

Promised: a run of another version works or is refused in a sentence. `headrace audit` does so for this very file:
"read it with the version of Headrace that wrote it". Each message "names its own fix" (docs/troubleshooting.md).

What happens: a run is made by 1debbf8, and goes on long enough to be compacted. After an upgrade, `headrace run` starts
the simulation, and the keeper dies four times of `msgspec.ValidationError: Expected array of at least length 8`. The
launcher ends with "fix what keeper-0.log says", and nothing mentions a version. The run's files are not harmed.

Cause: nothing in a run directory says which format it has. storage/repair.py, `LedgerRepair._fetch`, decodes the
manifest with no handler, where ledger/source.py has one.

With the argument `control`, the run is made by this commit. It needs the project's git history.
"""

import subprocess

from _tools import CONTROL, edit, use_rig

use_rig("durability")

from _rig import CannotTell, command, last_line, main

OLDER = "1debbf8"


def check(rig):
    from headrace.launch.rundir import free_keepers

    if subprocess.run(f"git archive {OLDER} src | tar -x -C {rig.top}", shell=True).returncode:
        raise CannotTell(f"there is no commit {OLDER} here")
    older = {} if CONTROL else {"PYTHONPATH": str(rig.top / "src")}
    with free_keepers(1) as keepers:
        command("init", rig.run, "--keepers", keepers[0], env=older)
        edit(rig.run, "compact_after_mb", 0.01)
        code, said = rig.headrace_run(steps=100, env=older)
        if code != 0 or '"archive":null' in (rig.run / "keeper-0/head.json").read_text():
            raise CannotTell(f"the first launch exited with {code}, or compacted nothing: {last_line(said)}")
        code, said = rig.headrace_run()
    crashed = "Traceback" in (rig.run / "logs/keeper-0.log").read_text()
    return crashed or code is None, f"the resume exited with {code}" + f", saying {last_line(said)!r}" * bool(
        code
    )


main(check)
