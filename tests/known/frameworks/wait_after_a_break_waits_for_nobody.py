"""After a `break`, `wait_for_everyone` returns before the main trainer has written its file.

Under Accelerate alone it waits. In the control the loops end with the stream.

Cause: a trainer cannot tell whether the main one is about to leave its loop, or trains on for hours.
"""

from pathlib import Path

from _team import CONTROL, main

TRAINING = """
accelerator, model = headrace.Accelerator(), torch.nn.Linear(4, 1)
model, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters(), 0.01), headrace.Loader(2))
for batch in loader:
    accelerator.backward((model(batch["x"]) - batch["y"]).square().mean())
    optimizer.step()
    note(stepped=True)
    if os.path.exists("break"):
        break
if accelerator.is_main_process:
    time.sleep(5)
    open("written", "w").close()
accelerator.wait_for_everyone()
note(found=os.path.exists("written"))
"""


def judge(rig):
    with rig.running(trainers=2):
        rig.until(lambda: len({each["name"] for each in rig.notes("stepped")}) == 2, "no training")
        Path("end-the-stream" if CONTROL else "break").touch()
        rig.until(lambda: rig.notes("found")[1:], "a trainer never came to its end")
    found = [each["found"] for each in rig.notes("found")]
    return not all(found), f"whether each found the file: {found}"


main(TRAINING, judge)
