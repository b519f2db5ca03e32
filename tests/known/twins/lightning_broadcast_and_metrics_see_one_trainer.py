"""Known fault N22: under Lightning, `broadcast` and TorchMetrics see one trainer alone, and nothing says so.

Promise (docs/guides/frameworks.md): `sync_dist=True` and `all_gather` are "Refused in training, where they would see one
trainer's batches". The same row admits: "`broadcast` and TorchMetrics see only this trainer."

What happens: with two trainers, each gets its own value back from `strategy.broadcast`, not rank zero's; and a
`SumMetric` of the rows, which under DDP sums over all processes at `compute`, gives each its own count. Neither raises.
The control has one trainer.

Cause: `LightningStrategy` (src/headrace/trainer/frameworks/lightning.py) inherits `broadcast` from
`SingleDeviceStrategy`, and TorchMetrics finds no process group.
"""

import _loops
import _rig

TRAINING = """
import lightning as L, torchmetrics
class Model(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.rows, self.own_rows = torch.nn.Linear(4, 1), torchmetrics.SumMetric(), 0
    def attempt(self, name, call):
        try:
            note(**{name: call()}, own_rows=self.own_rows)
        except headrace.HeadraceError:
            note(refused=name)
    def training_step(self, x):
        self.own_rows += len(x)
        self.rows.update(len(x))
        self.attempt("heard", lambda: self.trainer.strategy.broadcast(os.getpid()))
        return self.net(torch.tanh(x)).square().mean()
    def on_train_epoch_end(self):
        self.attempt("total", lambda: int(self.rows.compute()))
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)
fitter = L.Trainer(strategy=headrace.LightningStrategy(), max_epochs=-1, logger=False, enable_checkpointing=False)
fitter.fit(Model(), headrace.Loader(16, lambda batch: batch["x"]))
"""


def check(tmp):
    trainers = 1 if _rig.IS_CONTROL else 2
    got, notes, said = _loops.train(tmp, TRAINING, "--trainers", trainers, steps=100, wait_s=10)
    if "HeadraceError" in said and "metric" in said.rpartition("HeadraceError")[2].lower():
        return 0, "the module is refused"
    if got.code != 0 or len({note["pid"] for note in notes}) != trainers:
        return 2, f"not every trainer took part; {got.gist()}"
    heard = [note for note in notes if "heard" in note]
    is_alone = len({note["heard"] for note in heard}) > 1 and all(
        note["heard"] == note["pid"] for note in heard
    )
    totals = {note["pid"]: (note["total"], note["own_rows"]) for note in notes if "total" in note}
    is_partial = len(totals) > 1 and all(total == own for total, own in totals.values())
    return int(is_alone or is_partial), (
        f"in {len(heard)} broadcasts, several trainers each heard only themselves: {is_alone}; the metric gives "
        f"{[total for total, _ in totals.values()]} for {sum(own for _, own in totals.values())} rows in all"
    )


_rig.main(check)
