"""Under Lightning, what a script does on rank zero before training is done by nobody, so pretrained weights are not loaded.

Promised (docs/guides/frameworks.md): "an ordinary module" works; rank zero is "the main trainer"; and of loading weights,
"Do it in `setup`".

What happens: a module loads its pretrained weights in `setup`, under `rank_zero_only`. That is right on one device, and under
DDP, which then copies rank zero's weights to all. Under `LightningStrategy` not even a run's only trainer is rank zero in
`prepare_data`, `setup`, `on_fit_start`, `on_train_start` or the first `on_train_epoch_start`. The run trains from random weights,
and exits with 0. The control has no `rank_zero_only`. (`headrace.Accelerator` takes the other way: all are main before the loop.)

Cause: `LightningStrategy.setup_environment` (trainer/frameworks/lightning.py) calls `_set_main(False)`, which sets
`rank_zero_only.rank` and `global_rank` to 1 in every trainer until the first update names a main one.
"""

from _train import CONTROL, main

TRAINING = """
import lightning
from lightning.pytorch.utilities import rank_zero_only

guard = rank_zero_only if sys.argv[1] == "guarded" else lambda function: function

class Surrogate(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.first_loss = torch.nn.Linear(4, 1, bias=False), None

    @guard
    def setup(self, stage):
        self.net.load_state_dict({"weight": torch.tensor([[1.0, -2, 3, -1]])})  # the exact answer

    def training_step(self, batch):
        loss = (self.net(batch[0]) - batch[1]).square().mean()
        self.first_loss = loss.item() if self.first_loss is None else self.first_loss
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1e-4)

def first_loss(loader, **options):
    module = Surrogate()
    lightning.Trainer(logger=False, enable_checkpointing=False, enable_progress_bar=False, **options).fit(module, loader)
    return module.first_loss

x = torch.randn(16, 4)
plain = first_loss(torch.utils.data.DataLoader([*zip(x, x @ torch.tensor([[1.0], [-2], [3], [-1]]))], 16), max_epochs=1)
loader = headrace.Loader(16, lambda batch: (batch["x"], batch["y"]))
note(plain=plain, got=first_loss(loader, strategy=headrace.LightningStrategy(), max_epochs=-1))
"""


def judge(rig):
    code, output = rig.run("bare" if CONTROL else "guarded", steps=10)
    assert code == 0, output
    (seen,) = rig.notes()
    assert seen["plain"] < 1e-6, seen
    return seen[
        "got"
    ] > 1e-6, f"the first batch's loss is {seen['got']:.3g}, and under plain Lightning {seen['plain']:.3g}"


main(TRAINING, judge)
