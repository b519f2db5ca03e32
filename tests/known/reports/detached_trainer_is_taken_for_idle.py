"""A script whose busy trainer has detached itself is killed as idle after the close, and `headrace run` exits with 0.

Promised (docs/reference/commands.md): after the close a trainer that contributed may work on, unless "with all that it
has started" it uses under 5% of a core for 20 s. The launcher "leaves no process behind".

What happens: a script starts its trainer with `setsid -f`, waits for its results and copies them. The trainer computes
for 30 s after its loop. After 23 s the script is killed, so nothing is copied, and the trainer is left running.
With `control`, the script uses `setsid -w`, and so stays the trainer's ancestor.

Cause: launch/process_tree.py, `trees_of` goes by groups and parents. A process that has left its group, and whose parent
has exited, is in no command's tree.
"""

import os
import shlex
import signal
import sys
from pathlib import Path

from _rig import Place, conclude, last_lines, python

BUSY = """
open("pid", "w").write(str(os.getpid()))
began = time.monotonic()
while time.monotonic() < began + 30: pass
open("results", "w").close()
"""


def is_trainer(pid):
    try:
        return b"detached.py" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


with Place() as place:
    place.trainer("detached.py", then=BUSY)
    start = f"setsid {'-w' if 'control' in sys.argv else '-f'} {python('detached.py')}"
    script = shlex.join(["sh", "-c", f"{start}; until [ -e results ]; do sleep 1; done; cp results kept"])
    code, said = place.run("run", "run", "--simulation", python("simulate.py", 20), "--training", script)
    if not (place.path / "pid").exists():
        conclude(2, f"The trainer did not finish its loop: {last_lines(said)}")
    if left := is_trainer(pid := int((place.path / "pid").read_text())):
        os.kill(pid, signal.SIGKILL)
    kept = (place.path / "kept").exists()
if code is None:
    conclude(2, "The launcher did not end.")
conclude(
    int(left or (code == 0 and not kept)),
    f"The launcher exited with {code}. Results copied: {kept}. Trainer left running: {left}.",
)
