"""`headrace run` never ends if the trainer keeps dying by a signal, or keeps calling `sys.exit(-1)`.

Promised: a launcher exits when the simulation has ended, with 1 if no gradient was applied; `LocalRun.closed`
"raises HeadraceError if a process keeps failing"; under Slurm, if "every trainer keeps failing", the job
"commits and fails".

What happens: the simulation ends after 2 s. The trainer aborts at its first batch, as with a segfault in an
extension, a failed assertion in C++ or the kernel's OOM killer. It is started again for ever, the run stays
`draining`, and the launcher says "Not training" and never names the crash.
A trainer that ends with `sys.exit(-1)` (status 255) does the same. With `sys.exit(1)` the launcher ends at once.

Cause: launch/supervisor.py, `_judge`, resets `strikes` for any signal and any status above 128, so the process is
never `done`. launch/local.py, `_follow`, sends `Stop` to a draining run only when all trainers are `done`.
"""

import time

from _rig import Place, conclude, last_lines, python, wait

PATIENCE_S = 100  # the drain's own patience is 30 s

with Place() as place:
    launchers = {}
    for name, death in {
        "exit_1": "sys.exit(1)",
        "abort": "os.abort()",
        "exit_minus_1": "sys.exit(-1)",
    }.items():
        place.trainer(
            f"{name}.py", before=f'print("dying", file=open("{name}.deaths", "a"), flush=True); {death}'
        )
        programs = "--simulation", python("simulate.py", 40), "--training", python(f"{name}.py")
        launchers[name] = place.start("run", name, *programs)
        if name == "exit_1" and wait(launchers[name], 30) != 1:
            conclude(2, f"The control did not fail: {last_lines(launchers[name].said())}")
    give_up_at, hung = time.monotonic() + PATIENCE_S, []
    for name in ("abort", "exit_minus_1"):
        if wait(launchers[name], max(0.1, give_up_at - time.monotonic())) is None:
            deaths = len((place.path / f"{name}.deaths").read_text().split())
            hung.append(f"{name}: {deaths} deaths, and it says '{last_lines(launchers[name].said(), 1)}'")
if hung:
    conclude(1, f"Still running {PATIENCE_S} s after a simulation of 2 s. " + "; ".join(hung))
conclude(0, f"The launchers ended, with {[p.returncode for p in launchers.values()]}.")
