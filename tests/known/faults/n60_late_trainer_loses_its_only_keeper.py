"""N60. A trainer that is still fetching the last checkpoint after the close gets none if that keeper dies.

Promise: a keeper of three may die at any time, and a trainer's loop ends with the final version.

What happens, in the simulator: the run closes while the file is on its way to a late trainer that sees no keeper's
directory. The one keeper that stayed for it is killed. In the control it is not.

Cause: the other keepers exit at the close (`Keeper.stays_for_a_reader`).
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.messages import FileChunk, WantChunk
    from tests.protocol.script import story

    with story(update_log_mb=1e-6) as run:
        driver = run.loop(late := "trainer-0").driver
        (session,) = run.site.posts["stager-0"].program.trainers.sessions.values()
        session.sees_keepers = False
        run.pause(late)
        run.train(40, 30)
        rest = run.hold(FileChunk, lambda chunk: chunk.offset, to="stager-0")
        run.stop(drain=False)
        asked = run.next(WantChunk, sender="stager-0", within_s=30)
        run.until("the other keepers have gone", lambda: len(run.site.of("keeper")) == 1)
        if not CONTROL:
            run.kill(asked.receiver)
        rest.release()
        run.until("the stagers have gone", lambda: not run.site.of("stager"), 60)
        run.resume(late)
        run.until("it is dismissed", lambda: driver.dismissed)
    has_file = driver.final_file is not None
    return not has_file, f"the trainer was {'' if has_file else 'not '}left the last checkpoint"


main(check)
