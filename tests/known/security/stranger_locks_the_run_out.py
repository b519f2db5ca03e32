"""Another user can keep a run from ever being resumed, by locking its `launcher.lock`.

Promised: "Restarting processes is all it takes" to recover, and strangers can hold up only the restart of a feeder or
a stager, and etcd's ports (docs/reference/guarantees.md).

What happens: `launcher.lock` has mode 644 in a directory of mode 755, and flock needs no more than read access. Another
user waits for the lock, and has it the moment that the launcher exits. `headrace run` then says that the directory "is in
use: stop that run, or choose another path". A requeued Slurm job fails likewise, and on a shared file system that user
need not be on any of the job's nodes.

Cause: `locked` (core/run.py) makes the file and its directory with the default modes.
"""

import subprocess

from _common import *


def lock(path):
    try:
        file = open(path)
    except (PermissionError, FileNotFoundError):
        return say(False)
    fcntl.flock(file, fcntl.LOCK_EX)
    say(True)
    sys.stdin.read()


def check():
    with workplace() as place:
        with live_run(place):
            pass  # as when a job is cut short
        (place / "steps").unlink()
        with stranger(lock, str(place / "run" / "launcher.lock")) as other:
            held = hear(other)
            launcher = subprocess.Popen(
                run_command(place), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            )
            try:
                until(lambda: times(place, "steps") or launcher.poll() is not None, 60)
                code, steps = launcher.poll(), times(place, "steps")
            finally:
                launcher.terminate()
                said = launcher.communicate()[1].strip().replace(str(place), "...")
    if steps:
        return False, f"the run was resumed; another user {'had' if held else 'could not take'} the lock"
    if not held:
        raise CannotTell(f"the run was not resumed, though nobody had its lock: {said}")
    return True, f"another user took the lock, and `headrace run` exited with {code}: {said}"


main(check)
