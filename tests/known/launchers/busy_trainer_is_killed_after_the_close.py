"""A trainer that works on after its loop is killed 3 s after the close, with no word, and the launcher exits with 0.

Promise (docs/reference/commands.md): "After the close, ranks and trainers may work on, and are killed once they
have been idle for 20 s."

What happens: a run is resumed, and its simulation has no step left to put, as from a restart file of its last
step. The trainer loads the model, its loop ends normally, and it begins 12 s of busy work, after which it would
write its results. It is killed, and the run has "Finished". In the control ten steps are left, and it writes them.

Cause: `_did_its_part` (launch/reaper.py) spares only a trainer that has had a gradient applied since its start, so
it takes one whose loop has ended for one that is still starting.
"""

from _rig import CONTROL, TRAIN, Place, main, python, wait

AFTERWARDS = """
open("loop-ended", "w")
busy_until = time.monotonic() + 12
while time.monotonic() < busy_until:
    model(torch.ones(64, 4))
open("results", "w")
"""


def test():
    with Place() as place:
        place.write("train_and_test.py", TRAIN + AFTERWARDS)
        if (
            wait(
                place.start(
                    "run", "run", "--simulation", python("simulate.py", 30), "--training", python("train.py")
                ),
                90,
            )
            != 0
        ):
            raise RuntimeError("the first launch failed")
        place.write("late.py", "import time; time.sleep(20)" + place.read("simulate.py"))
        second = place.start(
            "run",
            "run",
            "--simulation",
            python("late.py", 10 if CONTROL else 0),
            "--training",
            python("train_and_test.py"),
        )
        code = wait(second, 120)
        ended, wrote = ((place.directory / name).exists() for name in ("loop-ended", "results"))
        if not ended:
            raise RuntimeError("the trainer's loop did not end")
        return not wrote, f"status {code}; loop ended: {ended}; results written: {wrote}"


main(test)
