"""A run that is attached again, after seven others have been, has no open range for the steps that it missed.

Promise: "What was put after the run was detached is `open`" (docs/guides/several-models.md). Every sample that was put
is in the ledger or in an open range, and "a sample missing for no recorded cause is `unaccounted`, which fails the
audit" (docs/reference/guarantees.md).

What happens: a run is attached and detached, then a scan of seven other runs comes and goes, and then the first is
attached again. `Ledger.fate` calls each sample between its two stays `unaccounted`, and that incarnation's open range
begins only after them. The audit passes all the same.

Cause: only the ring remembers that a run has left, in one of its seven places. `RingClaims.join` (ring/claims.py) gives
the eighth run the first one's place, so that one then passes for a newcomer, and no `Missed` row is written. The
ledger has two `Tapped` rows for one incarnation, but keeps only the lesser (ledger/fold.py).

Control: six other runs.
"""

from _rig import *  # noqa: F403


def check(top):
    import headrace

    init(first := top / "first")
    owner = launch(first, PLAN="put 0 99999 0", STEP_S=0.5, ROWS=8, COMPUTE_S=0.2)
    until(lambda: status(first).get("version", 0) > 0, "the first run")

    def stay(names, key, training):
        def count(name):
            return (top / name / "run.toml").exists() and status(top / name).get("samples", {}).get(key, 0)

        before = {name: count(name) for name in names}
        for name in names:
            options = "--attach", first, "--training", shlex.join(training)
            start([*HEADRACE, "run", top / name, *options], top / f"{name}.log", COMPUTE_S=0.2)
        launchers = started[-len(names) :]
        for name in names:
            until(lambda: count(name) > before[name] + 16, f"samples for {name}", 150)
        for name in names:
            must(command("stop", top / name, "--patience-s", 2))
        for launcher in launchers:
            launcher.wait(90)

    stay(["wide"], "used", TRAIN)
    stay([f"scan-{number}" for number in range(6 if CONTROL else 7)], "offered", ["sleep", "999"])
    stay(["wide"], "used", TRAIN)
    must(command("stop", first, "--patience-s", 2))
    owner.wait(60)

    ledger = headrace.Ledger.open(top / "wide")
    lot, steps = ledger.lots()[0], {lot.step for lot in ledger.lots()}
    if not (missed := sorted(set(range(min(steps), max(steps))) - steps)):
        raise CannotTell("the run missed no step")
    fates = [ledger.fate((0, lot.incarnation, step, lot.kind, 0)).state for step in missed]
    ranges = [each.from_step for each in ledger.open_ranges() if each.incarnation == lot.incarnation]
    return "unaccounted" in fates, (
        f"it missed steps {missed[0]} to {missed[-1]}, of which {fates.count('unaccounted')} are unaccounted; its open "
        f"range is from {ranges}; the audit found {ledger.audit()}"
    )


main(check)
