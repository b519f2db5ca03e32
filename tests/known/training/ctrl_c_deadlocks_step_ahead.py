"""With `step_ahead=True`, a Ctrl-C can deadlock the trainer for good.

Promised: "The loop may be left and entered again, by `break` or by any exception, Ctrl-C included"
(docs/reference/training.md).

What happens: the trainer is sent SIGINT at a random moment, enters its loop again, and takes two steps before the
next. After some of them it never takes another step: it waits for a lock that nobody will release. `close` waits for
the same threads, so a script that only exits on Ctrl-C can hang too. Give `control` as an argument for a run
without `step_ahead`.

Cause: `AheadStepper._help` and `_is_done` (trainer/ahead.py) take a shadow's lock by `acquire` before their `try`. A
KeyboardInterrupt between the two leaves it held, and `_help` then waits for it. More rarely the lock is that of a
`ThreadPoolExecutor`'s semaphore, since `_submit` calls `submit` on the main thread for every parameter.
"""

import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
import random, signal, threading, traceback

model = torch.nn.Sequential(*(torch.nn.Linear(4, 4) for _ in range(30)))
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001), step_ahead=sys.argv[1] == "True")
steps, armed = 0, False

def on_sigint(*_):
    if armed:
        raise KeyboardInterrupt

def interrupt():
    main, end_at, count = threading.main_thread().ident, time.monotonic() + 70, 0
    while time.monotonic() < end_at:
        before, since = steps, time.monotonic()
        while steps < before + 2:
            time.sleep(0.002)
            if count and time.monotonic() > since + 15:
                stack = traceback.extract_stack(sys._current_frames()[main])
                note(interrupts=count, stuck=[f"{os.path.basename(f.filename)}:{f.name}" for f in stack[-5:]])
                headrace.stop(patience_s=0, wait=False)
                os._exit(0)
        time.sleep(random.uniform(0, 0.02))
        signal.pthread_kill(main, signal.SIGINT)
        count += 1
    note(interrupts=count, stuck=None)
    headrace.stop(patience_s=0, wait=False)
    os._exit(0)

signal.signal(signal.SIGINT, on_sigint)
threading.Thread(target=interrupt, daemon=True).start()
while True:
    try:
        armed = True
        torch.set_grad_enabled(True)
        for batch in trainer.batches(4):
            loss = model(batch["x"]).square().mean()
            loss.backward()
            steps += trainer.step(loss).applied
        break
    except KeyboardInterrupt:
        armed = False
"""

with rig(TRAINING) as r:
    code, output = r.run("control" not in sys.argv, simulation=(1000, 64, 0.1), timeout_s=110)
    if not (notes := r.notes()):
        unsure(output)
if notes[0]["stuck"]:
    bug(
        f"after interrupt number {notes[0]['interrupts']} no step came for 15 s; it waits in {notes[0]['stuck']}"
    )
fine(f"training went on after each of {notes[0]['interrupts']} interrupts")
