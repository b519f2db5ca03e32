"""In a team, Lightning's `world_size` is 1, so a validation that is divided in Lightning's usual way counts twice.

Promise: docs/guides/teams.md, "Under Lightning": with `validation="divided"`, "Your loader or module gives each
teammate a part", and a sum has "the values of all teammates", "as under DDP".

What happens: the module takes `cases[self.global_rank :: self.trainer.world_size]`, which is right under DDP. In a team
of two the ranks are 0 and 1 and the world's size is 1, so a synced count of 100 cases gives 190, with no error, and
every mean is off. That value is what ModelCheckpoint, EarlyStopping and a plateau go by. In a team that is not the main
one, both teammates have `global_rank` 1. No document says so, and Accelerate's `num_processes` is refused for less.

Cause: trainer/frameworks/lightning_team.py sets `global_rank` and `local_rank`, but leaves SingleDeviceStrategy's
`world_size`. lightning_ranks.py `_set_main` uses `global_rank` to say who is the main trainer.

The control divides by `torch.distributed`'s rank and size.
"""

from _rig import main

SIMULATE = """
with headrace.Producer() as out:
    for step in range(10):
        out.put(step, x=np.ones((8, 4), "f4"))
        time.sleep(0.1)
"""

TRAIN = """
import lightning as L, torch.distributed as dist
mesh = headrace.team_mesh()

class Module(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(4, 1)

    def training_step(self, x):
        return self.net(x).square().mean()

    def validation_step(self, cases):
        rank, size = (dist.get_rank(), dist.get_world_size()) if CONTROL else (self.global_rank, self.trainer.world_size)
        self.log("cases", float(len(cases[rank::size])), reduce_fx="sum", sync_dist=True)

    def on_validation_end(self):
        note(cases=self.trainer.callback_metrics["cases"].item())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)

strategy = headrace.LightningTeamStrategy(mesh, validation="divided")
fitter = L.Trainer(strategy=strategy, devices=1, max_epochs=-1, logger=False, val_check_interval=3, num_sanity_val_steps=0)
try:
    fitter.fit(Module(), headrace.Loader(4, lambda batch: batch["x"]), torch.utils.data.DataLoader(torch.arange(100.0), 10))
except headrace.HeadraceError as error:
    note(refused=str(error))
    raise
"""


def judge(rig):
    rig.configure()
    code = rig.run(SIMULATE, TRAIN, "--team", 2)
    if refusals := [
        each
        for each in rig.notes("refused")
        if "world_size" in each["refused"] or "global_rank" in each["refused"]
    ]:
        return False, refusals[0]["refused"]
    counts = {each["cases"] for each in rig.notes("cases")}
    assert code == 0 and counts, rig.output
    return counts != {100}, f"the validations of 100 cases counted {sorted(counts)}"


main(judge)
