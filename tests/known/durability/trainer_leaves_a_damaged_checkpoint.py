"""The last trainer leaves without saving again, though every copy of its checkpoint is damaged. All training is lost.

Promised (docs/reference/training.md): `close` waits for its version to be committed, or raises. A checkpoint that is lost
while a trainer has its state is saved again (bug 110).

What happens: training rests at a committed version, and the only copy of that file is damaged. The trainer closes
before the keeper next reads the file. `close` returns, and the state is gone with it: `headrace export` has nothing to give.

Cause: storage/repair.py, `CheckpointRepair` reads the checkpoint every SCRUB_S at most, and once more before the run
closes. Nothing has it look before a trainer is let go.

With `control`, the trainer stays for 12 s more, and is asked to save again.
"""

import sys
import time

import torch
from _rig import CannotTell, command, last_line, main

import headrace


def rest(trainer, condition):
    """Stays in the loop, where a trainer can be asked to save, without making a version."""
    give_up_at = time.monotonic() + 20
    for batch in trainer.batches(32):
        trainer.skip(batch)
        if condition():
            return
        if time.monotonic() > give_up_at:
            break
    raise CannotTell("training did not come to rest at a commit")


def check(rig):
    settings = {"training": {"checkpoint_every_s": 1}}
    with headrace.LocalRun(rig.run, simulation=rig.simulation, settings=settings):
        model = torch.nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 1e-3)
        trainer = headrace.Trainer(model, optimizer, run=rig.run, node="stager-0")
        for batch in trainer.batches(32):
            (loss := model(batch["x"]).square().mean()).backward()
            trainer.step(loss)
            if trainer.version >= 5:
                break
        rest(trainer, lambda: trainer.committed == trainer.version)
        time.sleep(1)  # the keeper reads each new checkpoint once, and then not for 5 s
        (path,) = rig.run.glob(f"keeper-*/checkpoint/{trainer.committed:010d}-*")
        path.write_bytes(bytes(path.stat().st_size))
        if "control" in sys.argv:
            leave_at = time.monotonic() + 12
            rest(trainer, lambda: time.monotonic() > leave_at)
        try:
            trainer.close()
        except headrace.HeadraceError as error:
            return False, f"close raised: {error}"
        code, said = command("export", rig.run, "-o", rig.top / "model.pt", timeout_s=30)
    if code == 0:
        return False, f"version {trainer.version} was saved again"
    if "good copy" not in said:
        raise CannotTell(f"the export ended with {code}: {last_line(said)}")
    return True, f"close returned at version {trainer.version}; the export: {last_line(said)}"


main(check)
