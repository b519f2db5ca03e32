"""3050. Training on that run.toml asks for is skipped, and the run passes for a success.

Promise (docs/configuration.md): training on fails the run "if it makes no version".

What happens, in the simulator: the only trainer freezes before the drain, and is given up. In the control it is the
stop that asks for the training on.

Cause: `Shutdown._on_draining` (protocol/run/shutdown.py) counts only a stop's training on as still to come.
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.stored.records import TrainOn
    from headrace.protocol.log.log_state import FinalAttendance
    from tests.protocol.script import story

    settings = {"train_on_versions": 1000, "wait_for_trainer_s": 10, "max_replays": 1}
    with story(homes=(0,), checkpoint_every_s=0.5, put_samples=4, waits=settings) as run:
        run.pause("rank-0")  # until all is committed, so that nothing has to be undone
        run.wait(15)
        run.pause("trainer-0")
        run.resume("rank-0")
        run.wait(1)
        run.stop(patience_s=None, train_on=TrainOn(versions=1000) if CONTROL else None)
        run.until("it has closed", lambda: run.pointer.attendance, 90)
        is_cut = FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut
    return not is_cut, f"it closed at version {run.version}, and is reported as cut short: {is_cut}"


main(check)
