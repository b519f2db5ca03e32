"""A run whose simulation died with its node reads "Finished", with `succeeded` true, once `give_up_s` has passed.

Promise: `succeeded` says "whether a launcher exits with 0", which is "only if the simulation ended normally or was
stopped on request" (docs/reference/status.md; docs/reference/commands.md, "Exit status").

What happens: roles are started by hand, as in docs/guides/machines.md. The simulation's node dies at about a
quarter of the run, with its rank and feeder. Nobody stops the run. After `run.give_up_s` the stream ends, as it
should. But the closed run's verdict is "Finished", its level is at most a warning, and `succeeded` is true. Only
the keeper's log says that a rank did not finish. The same follows if a declared rank or member never started.
With `control`, only the rank is killed, and the run says that the simulation failed.

Cause: protocol/run/shutdown.py, `Shutdown.step`, ends a deserted stream with a line in the log and no record.
watch/diagnosis.py, `_unclosed_ranks`, knows only the ranks whose death a feeder reported.
"""

from _rig import *


def check():
    import headrace

    init("run", give_up_s=4, ranks=1, lost_after_s=2)
    keeper, stager, feeder = (
        start([*HEADRACE, role, "run"], f"{role}.log") for role in ("keeper", "stager", "feeder")
    )
    start([sys.executable, "train.py"], "train.log", HEADRACE_RUN="run")
    until(lambda: status("run").get("trainers") and status("run").get("feeders"), "the roles")
    rank = start([sys.executable, "simulate.py"], "rank.log", HEADRACE_RUN="run", STEPS=400)
    until(lambda: status("run").get("version", 0) > 20, "training")
    if not CONTROL:
        kill(feeder)
    kill(rank)
    if ended(keeper, 90) is None:
        raise CannotTell("the run did not close")
    seen = headrace.overview("run")
    line = (
        f"the only rank was killed after {seen['samples']['offered'] // 16} of its 400 steps; succeeded is "
        f"{seen['succeeded']}, and the verdict is {seen['verdict']['level']}: {seen['verdict']['headline']!r}"
    )
    return seen["succeeded"] is not False, line


main(check)
