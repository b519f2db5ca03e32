"""The first resume of a run of 283ceb9 ignores a changed schedule, even with `restart_schedule=True`, and reports it as taken.

The promises: a changed scheduler "is refused, unless you pass `restart_schedule=True`", and then "the schedule
begins as the script built it". `Ledger.hyperparameters()` gives the settings under which each version was made
(docs/guides/habits.md). Runs of every earlier format can be resumed (CHANGELOG.md).

What happens: the old run halves its rate at every version, so that it is soon nearly 0. The script that resumes
it has `gamma=1` and `restart_schedule=True`, and so asks for a steady 0.01. The run goes on halving the old
rate, learns nothing, and exits with 0. With `control`, d9f578cf made the run.

The cause: `from_unnumbered` (trainer/optimizer/migration.py) compares only the scheduler's keys and the first
rates, keeps the saved scheduler, and notes the script's own `schedule` and `restart` as being in force.
"""

import sys

from _rig import CONTROL, job, main, must, release


def train(notes):
    import torch

    import headrace

    torch.manual_seed(0)
    model = torch.nn.Linear(8, 1)
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 1.0 if notes else 0.5)
    trainer = headrace.Trainer(model, optimizer, scheduler, **{"restart_schedule": True} if notes else {})
    for batch in trainer.batches(32):
        loss = (model(batch["x"]) - batch["x"].sum(1, keepdim=True)).square().mean()
        loss.backward()
        trainer.step(loss)
    for path in notes:
        with open(path, "w") as file:
            file.write(str(optimizer.param_groups[0]["lr"]))


def check(top):
    import headrace

    run, script, notes = top / "run", [sys.executable, __file__, "train"], top / "rate"
    must(job(run, training=script, END=20, **release("d9f578cf" if CONTROL else "283ceb9", top)))
    code, said = job(run, training=[*script, str(notes)], FIRST=20, END=40)
    if code and "HeadraceError" in said:
        return False, f"the resume is refused, with exit status {code}"
    must((code, said))
    rate, (*_, told) = float(notes.read_text()), headrace.Ledger.open(run).hyperparameters().values()
    return (
        rate != 0.01,
        f"the script asks for a steady rate of 0.01, and ends at {rate:.3g}; the ledger has {told.get('schedule')}",
    )


train(sys.argv[2:]) if sys.argv[1:2] == ["train"] else main(check)
