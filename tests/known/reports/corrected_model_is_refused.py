"""After a mistake in the model, the launcher says "Correct it, and run again", and then refuses the correction.

Promised (docs/troubleshooting.md): "Correct what the traceback shows, and run the same command again."

What happens: the first layer has the wrong width, so the first forward pass raises, and nothing is ever trained.
The user corrects the width and gives the same command. The trainer is refused, at every later launch too, since
the directory is tied to the wrong model's untrained version 0. The way out is a new directory.

Cause: protocol/checkpoint_schedule.py commits version 0 when the first trainer attaches, and
`_consider_other_model` takes only other hyperparameters, even when no update has ever been made.
cli/main.py, `run`, gives the advice regardless.
"""

from _rig import Place, conclude, last_lines, python

with Place() as place:
    command = "run", "run", "--simulation", python("simulate.py", 100), "--training", python("train.py")
    place.trainer("train.py", inputs=3)
    code, said = place.run(*command)
    if code != 1 or "shapes cannot be multiplied" not in said:
        conclude(2, f"The first launch gave {code}: {last_lines(said)}")
    if "run again" not in said:
        conclude(0, f"The launcher does not advise the same command: {last_lines(said, 1)}")
    place.trainer("train.py", inputs=4)
    code, said = place.run(*command)
    used = place.status("run")["samples"]["used"]
conclude(
    0 if code == 0 else 2 if code is None else 1,
    f"After the correction: exit {code}, {used} used: {last_lines(said, 2)}",
)
