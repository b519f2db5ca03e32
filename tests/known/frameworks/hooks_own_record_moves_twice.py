"""What a step hook writes outside the model is written twice for one version.

Promise (P5): a version is one step of the optimizer. The control writes from `on_version`.

Cause: a lone trainer checks an update by computing it again.
"""

from _team import CONTROL, main

TRAINING = """
model, where = torch.nn.Linear(4, 1), "on_version" if sys.argv[1] == "True" else "after_step"
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), **{where: lambda *_: note(event="call")})
for batch in trainer.batches(4):
    (loss := (model(batch["x"]) - batch["y"]).square().mean()).backward()
    trainer.step(loss)
    note(event="step", version=trainer.version)
"""


def judge(rig):
    with rig.running(CONTROL, settings={"training": {"checkpoint_every_s": 1}}):
        rig.until(lambda: rig.notes("version")[40:], "no training")
    events, (first, *_, last) = rig.notes("event"), rig.notes("version")
    calls = sum(each["event"] == "call" for each in events[events.index(first) : events.index(last)])
    versions = last["version"] - first["version"]
    return calls > versions, f"{calls} calls for {versions} versions"


main(TRAINING, judge)
