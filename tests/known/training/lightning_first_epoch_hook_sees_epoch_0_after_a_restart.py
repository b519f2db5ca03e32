"""After a restart or a resume, Lightning's first `on_train_epoch_start` sees step 0 and epoch 0.

Promised (guides/frameworks.md, T10): `global_step` is the version, "also after a restart"; with
`limit_train_batches=N`, `current_epoch` is the version divided by N; resuming needs no `ckpt_path`.

What happens: a module freezes a layer from epoch 2 on, in `on_train_epoch_start`. On a resume in a later epoch, the
hook is told that it is epoch 0, so the frozen layer is trained for N batches, and those versions are committed.

Cause: with `limit_train_batches` Lightning fetches nothing ahead, so `LightningStrategy._batches` makes the Trainer,
and joins the run, only after `on_train_start` and `on_train_epoch_start`. Their `_count_versions` finds no version.

`control` does the freezing in `on_train_batch_start`. `kill` has one launch, whose trainer gets SIGKILL once.
"""

import sys

from _rig import bug, fine, rig, unsure

TRAINING = """
import signal
import lightning as L

class Surrogate(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.encoder, self.head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)

    def on_train_epoch_start(self):
        note(hook=[self.global_step, self.current_epoch])
        if "control" not in sys.argv:
            self.encoder.requires_grad_(self.current_epoch < 2)

    def on_train_batch_start(self, *_):
        if "control" in sys.argv:
            self.encoder.requires_grad_(self.current_epoch < 2)
        note(step=self.global_step, encoder=self.encoder.weight.sum().item())
        if "kill" in sys.argv and self.trainer.strategy.trainer.committed > 30 and not os.path.exists("killed"):
            open("killed", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)

    def training_step(self, batch):
        return torch.nn.functional.mse_loss(self.head(self.encoder(batch[0]).tanh()), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)

fitter = L.Trainer(
    strategy=headrace.LightningStrategy(), max_epochs=-1, limit_train_batches=10, logger=False, enable_checkpointing=False
)
fitter.fit(Surrogate(), headrace.Loader(16, lambda batch: (batch["x"], batch["y"])))
"""

with rig(TRAINING) as r:
    notes = []
    for simulation in [(500, 4, 0.1)] if "kill" in sys.argv else [(40, 32, 0.02)] * 2:
        code, output = r.run(*sys.argv[1:], simulation=simulation, timeout_s=120)
        if code != 0:
            unsure(output + r.trainer_logs())
        notes += r.notes()
    firsts = [
        at for at, note in enumerate(notes) if "hook" in note and "step" in (notes[at + 1 :] or [{}])[0]
    ]
    wrong = [
        (notes[at]["hook"], notes[at + 1]["step"])
        for at in firsts
        if notes[at + 1]["step"] - notes[at]["hook"][0] > 10
    ]
    frozen = {note["encoder"] for note in notes if note.get("step", 0) >= 20}
    if not frozen:
        unsure("too few versions")
    text = f"the frozen layer had {len(frozen)} values; the hook saw ([step, epoch], for a batch at version): {wrong}"
    (bug if len(frozen) > 1 else fine)(text)
