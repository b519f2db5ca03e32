"""If a retrain's trainer is killed, the stager throws away the run's past, and going back does not return it.

Promise: "The simulation and the buffers never stop", "If the new training is worse, go back again", and "A script
that fails only inside its loop has taken over by then: mend it, or retrain once more" (docs/guides/recovery.md). The
reservoir is "a random draw from the whole run so far", and the last trainer's death costs the versions since the last
commit (docs/concepts.md).

What happens: a run trains on 30 steps, and commits that. Then comes `headrace retrain --from scratch`, whose trainer
is killed before its next commit. The user goes back to the abandoned checkpoint. The stager has lived all along and
had room for every sample, and the ledger calls them all `used` again, by committed versions. But those that the dead
trainer had been served are never replayed again, nor saved at the close. `status` calls them forgotten.

Cause: serving a sample again sets its block's `used_in` to the new version (`ReplayBuffer.mark_used`), and at the
restore `ReplayBuffer.forget_used_after` (stager/samples/replay_buffer.py) removes every such block, instead of
returning to `UndoneSamples` what has an earlier use in a checkpoint that is still kept.

Control: the retrain's trainer is not killed.
"""

from _rig import *  # noqa: F403

STEPS, BATCHES = 30, 150


def check(top):
    import headrace

    run, notes, died = top / "run", top / "notes", top / "died"
    init(run)
    launcher = start(
        [*HEADRACE, *run_arguments(run)], top / "log", END=99999, STEP_S=0.2, NOTES=notes, FINISH=top / "end"
    )
    until(
        lambda: launcher.poll() is not None or any(step > STEPS + 10 for step, _ in served(notes)),
        "the first steps",
    )
    if launcher.poll() is not None:
        raise CannotTell((top / "log").read_text()[-600:])
    dying = [*TRAIN, str(BATCHES), str(died)]
    must(command("retrain", run, "--from", "scratch", "--training", shlex.join(TRAIN if CONTROL else dying)))
    goal = status(run)["committed"] + BATCHES
    until(lambda: status(run).get("version", 0) >= goal if CONTROL else died.exists(), "the new training")
    listed = must(command("checkpoints", run))
    abandoned = max(int(line.split()[0]) for line in listed.splitlines() if "undone" in line)
    must(command("retrain", run, "--from", abandoned, "--training", shlex.join(TRAIN)))
    notes.unlink(missing_ok=True)
    until(lambda: len(served(notes, fresh=False)) > 3000, "replays after going back")
    (top / "end").touch()
    launcher.wait(90)
    ledger, replays = headrace.Ledger.open(run), served(notes, fresh=False)
    fates = [(fate, at) for lot in ledger.lots() if lot.step < STEPS for fate, at in ledger.fates(lot)]
    used = sum(len(at) for fate, at in fates if fate.state == "used")
    if used < 8 * STEPS or not ledger.closed:
        raise CannotTell(f"{used} samples of the first steps are used; closed = {ledger.closed}")
    early = sum(step < STEPS for step, _ in replays)
    saved = sum(each["@id"].step < STEPS for each in headrace.SavedSamples(run))
    return saved < used / 2 or not early, (
        f"the final model has used {used} samples of steps 0 to {STEPS - 1}; after going back they are {early} of "
        f"{len(replays)} replays, and {saved} are saved; forgotten = {status(run)['forgotten']}"
    )


main(check)
