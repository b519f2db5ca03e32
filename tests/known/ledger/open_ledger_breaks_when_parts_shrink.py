"""With `shrink_after_s`, a Ledger that was opened on a healthy run stops answering, and says that the run is damaged.

Promised (`headrace.Ledger`): "A run's records, as they stood when it was opened". docs/ledger.md: "Any copy of a file that
matches its digest will do", and only "if there is none, reading fails". docs/troubleshooting.md reads that message as
"A file is missing or damaged". Compaction and shrinking are said to change no answer but a sample's version.

What happens: no fault at all. A notebook opens the ledger of a live run whose archive is past the size that is read at once
(some 50,000 puts). A little later the keeper shrinks some parts and deletes those that they replace. From then on
`totals()`, `audit()`, `bias()` and `fate()` of a sample in those parts raise "There is no good copy of archive N: start
the keepers that have it, or put it back". Every keeper is up, nothing is lost, and there is no file to put back.

Cause: ledger/ledger.py pins the parts (`Facts.pin`) only as a pass begins, in `judged`, and never for `_look_up`, `lots` or
`open_ranges`. `Source.follow`, which moves on to a newer archive, covers only `Ledger.open` itself.

With `control`, nothing is shrunk.
"""

import time

from _rig import CONTROL, CannotTell, main, until

import headrace

PUTS, ENOUGH_PUTS = 500, 75_000


def check(rig):
    settings = {"ledger": {"compact_after_mb": 0.1, "shrink_after_s": 0 if CONTROL else 4}}
    env = {"PUTS": PUTS, "SAMPLES": 1, "BATCH": 1024, "STEP_S": 0.1}
    with rig.launch(settings, env=env) as run:
        until(lambda: run.status().get("samples", {}).get("staged", 0) > ENOUGH_PUTS, "a large archive", 110)
        time.sleep(2)
        ledger, recent = headrace.Ledger.open(rig.run), rig.steps()[-15]
        sample = 0, recent["incarnation"], recent["step"], "default", 0
        time.sleep(30)
        failures = {}
        for name, ask in {
            "fate": lambda: ledger.fate(sample),
            "totals": ledger.totals,
            "audit": ledger.audit,
        }.items():
            try:
                ask()
            except headrace.HeadraceError as error:
                failures[name] = str(error)
        if not run.status().get("live") or headrace.Ledger.open(rig.run).audit():
            raise CannotTell("the run was not healthy")
    if not failures:
        return False, "30 s after it was opened, the ledger answered fate(), totals() and audit()"
    return (
        True,
        f"30 s after it was opened on a healthy run, {list(failures)} raised: {[*failures.values()][0][:72]}",
    )


main(check)
