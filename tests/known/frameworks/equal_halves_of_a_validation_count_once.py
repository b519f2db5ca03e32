"""A team's module divides each validation batch itself, and its count of the cases comes out as half.

Promise (docs/guides/teams.md): a synced sum is over the team. The control has `use_distributed_sampler=False`.

Cause: teammates with the same batches and the same sum are taken to have done the same work.
"""

from _team import CONTROL, main

TRAINING = """
import lightning as L

class Module(L.LightningModule):
    def validation_step(self, cases):
        self.log("cases", float(len(cases[RANK::2])), reduce_fx="sum", sync_dist=True)

strategy = headrace.LightningTeamStrategy(headrace.team_mesh())
fitter = L.Trainer(strategy=strategy, logger=False, use_distributed_sampler=sys.argv[1] != "True")
note(cases=fitter.validate(Module(), torch.utils.data.DataLoader(range(100), 10))[0]["cases"])
signal.pause()
"""


def judge(rig):
    with rig.running(CONTROL, team=2):
        cases = rig.until(lambda: rig.notes("cases"), "no validation")[0]["cases"]
    return cases != 100, f"of 100 cases it counted {cases}"


main(TRAINING, judge)
