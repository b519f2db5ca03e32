"""After a Ctrl-C that the script catches, `on_version` is never called for the version that was being applied.

Promise: `on_version` is called "whenever the model has moved to another version", and an update "is always by +1"
(`Trainer`). The loop may be left by Ctrl-C and entered again (docs/reference/training.md).

What happens: a script catches KeyboardInterrupt and goes on. Its `on_version` then sees an "update" by +2, so whatever
it does there for the version between, such as a log line or a save, is left out.

Cause: signals are held back during an update, and `giving_way` lets them in just before `Trainer._call_on_version`
(trainer/loop/trainer.py) calls the function. `Moves._reach` (protocol/replica/moves.py) has by then moved `furthest`,
so the call is not made up for.

Control: no signal is sent.
"""

import random
import threading

from _rig import *  # noqa: F403


def loop():
    import torch

    import headrace

    signal.signal(signal.SIGINT, signal.default_int_handler)
    model, told, interrupts = torch.nn.Linear(8, 100_000), {}, 0
    # A built-in, so that no signal can come within the call.
    trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()), on_version=told.__setitem__)
    while True:
        try:
            for count, batch in enumerate(trainer.batches(4)):
                (loss := model(batch["x"]).square().mean()).backward()
                if count == 2 and interrupts < 20 and not CONTROL:
                    threading.Timer(random.uniform(0, 0.02), os.kill, [os.getpid(), signal.SIGINT]).start()
                trainer.step(loss)
            break
        except KeyboardInterrupt:
            interrupts += 1
            model.zero_grad()
    skipped = [v - 1 for v, how in told.items() if how == "update" and v - 1 not in told and v > min(told)]
    Path(os.environ["NOTES"]).write_text(json.dumps([interrupts, max(told), skipped]))


def check(top):
    training = [sys.executable, os.path.abspath(__file__), "loop", *sys.argv[1:]]
    must(job(top / "run", training=training, END=12, NOTES=top / "notes"))
    interrupts, last, skipped = json.loads((top / "notes").read_text())
    return bool(
        skipped
    ), f"{interrupts} interrupts in {last} versions; on_version missed {len(skipped)}: {skipped}"


loop() if "loop" in sys.argv else main(check)
