"""A team that validates when its job is preempted does not hear the notice, and its training is undone.

Promise: docs/guides/slurm.md, "Preemption": "Each trainer then exits, which commits its version. ... No training is
undone, if the notice is long enough for a commit." The guide adds that "A team leaves at its next call", but not what
that costs. docs/reference/training.md invites the pause: "Evaluate between steps".

What happens: the notice is 30 s, and a commit takes one or two. The team is between two steps, in a validation of many
short forward passes that outlasts the notice. Nothing is committed, so the requeued job begins from the last periodic
checkpoint. A lone trainer with the same script commits at once.

Cause: trainer/loop/supply.py `loop` keeps `Teammate.computing`'s hold on signal handlers until the next batch is taken,
also after the batch's `step`. That holds back Lightning's own handler too, which would end a validation between two of
its batches. The team's stand-in thread (trainer/team/lockstep.py `_watch`) could commit, but heeds only a wish to close.

The control has a lone trainer in place of the team.
"""

from _slurm import HEADRACE, IS_CONTROL, cluster, judge, python, until

TRAIN = """
import sys, time, torch, headrace
mesh = headrace.team_mesh() if sys.argv[1] == "2" else None
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)
for batch in trainer.batches(8):
    loss = (model(batch["x"]) - batch["y"]).square().mean()
    trainer.backward(loss)
    trainer.step(loss)
    if trainer.version == 40:
        open("validating", "w").write("40")
        for _ in range(3000):
            with torch.no_grad():
                model(torch.ones(8, 4))
            time.sleep(0.1)
"""


def trial():
    size = 1 if IS_CONTROL else 2
    with cluster(2, notice_s=30) as site:
        site.init("run", checkpoint_every_s=300)
        site.write("train.py", TRAIN)
        programs = "--simulation", python("simulate.py", 3000), "--training", python("train.py", size)
        job = site.submit("--nodes=2", "run/job.sbatch", *programs, "--team", size, "--trainers-per-node", 1)
        until(lambda: site.read("validating"), 90, "the validation")
        urgent = site.submit("--partition=urgent", "--nodes=2", "--exclusive", "--wrap=sleep 300")
        until(lambda: site.state(urgent) == "RUNNING", 150, "the preemption")
        assert "Slurm is taking the job's nodes away" in site.output(job), site.output(job)
        committed = int(
            site.run(HEADRACE[0], "-c", "import headrace; print(headrace.Ledger.open('run').committed)")
        )
        print(site.output(job))
        return (
            committed < 40,
            f"The trainers had version 40, and the preempted job left version {committed} committed.",
        )


judge(trial)
