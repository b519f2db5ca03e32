"""If a signal's handler raises `TimeoutError` in a put, trainers get zeros in place of later samples.

Promise: "A `put` that a signal interrupts is offered whole or not at all" (docs/reference/simulation.md), and "Bytes,
dtype, shape and grouping arrive exact" (docs/reference/guarantees.md).

What happens: a rank guards its steps as Python programs do, with an alarm whose handler raises `TimeoutError`. Here the
alarm is set so short that it often comes in the put. Every cell of step s holds s + 1. If the alarm comes as the put
rings the feeder, the exception is lost, and the put returns as usual. The feeder then takes the rank for dead, and
wipes its ring, which the rank goes on using. Steps that were in the ring reach trainers as zeros, and the ledger
calls them used. In the control the handler raises an exception of the program's own.

Cause: `TimeoutError` is an `OSError`, so `Doorbell._send_byte` (src/headrace/ring/handover.py) takes it for a dead
feeder, and `ring` hangs up and offers the ring again. `FeederService._take_offer` (feeder/service.py) attaches it a
second time, without seeing that it has that inode already, and `_empty` punches out the data once the first
source is done. Any other failure of that `send`, such as ENOBUFS, would do the same, also in C (`hr_ring_doorbell`).
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, audit, fates, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + f"""
import random, signal, numpy as np, headrace

TooSlow = type("TooSlow", (Exception,), dict()) if {IS_CONTROL} else TimeoutError
alarms = caught = 0

def on_alarm(number, frame):
    global alarms
    if is_guarded:
        alarms += 1
        raise TooSlow

signal.signal(signal.SIGALRM, on_alarm)
with headrace.Producer() as out:
    out.declare("state", tile=(16, 16), target_after=5)
    took_s = 3e-4
    for step in range(1000):
        phi = np.full((32, 32), step + 1.0)
        try:
            is_guarded = step > 20 and step % 3 == 0
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.5, 1.1) * took_s)
            began = time.monotonic()
            out.put(step, kind="state", phi=phi)
            is_guarded = False
        except TooSlow:
            is_guarded, caught = False, caught + 1
        if step % 3:
            took_s = min(1.2 * took_s, time.monotonic() - began)
        signal.setitimer(signal.ITIMER_REAL, 0)
        time.sleep(0.015)
open("alarms", "w").write(f"{{alarms}} {{caught}}")
"""
)


def check(tmp):
    outcome = run(tmp, python(tmp, "simulate.py", SIMULATION), env={"KEEP": "phi target/phi"})
    alarms, caught = map(int, (tmp / "alarms").read_text().split())
    wrong = [
        s for s in outcome.samples
        if (s["fields"]["phi"] != s["step"] + 1).any() or (s["fields"]["target/phi"] != s["step"] + 6).any()
    ]  # fmt: skip
    zeros = sum(not (s["fields"]["phi"].any() and s["fields"]["target/phi"].any()) for s in wrong)
    line = (
        f"{alarms} alarms came, of which put swallowed {alarms - caught}; {len(wrong)} of {len(outcome.samples)} fresh "
        f"samples had wrong values, {zeros} of them zeros; the ledger has {dict(fates(outcome.run)['state'])}; "
        f"the run exited with {outcome.code}, and the audit with {audit(outcome.run)[0]}"
    )
    return (1 if wrong else 0 if alarms > 50 and outcome.samples else 2), line


main(check)
